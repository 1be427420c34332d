# probes-10: On thin links, resends take reports over 1% of the link

State: fixed, but for one window of 1.05% at 10% loss.

Found by a model tester, with `link_mbps = 10` and 5% loss or brief cuts on the uplink: up to 2.5% of the link in 100 ms.

**Cause.** A thin link's chunks fill each window, and TCP's resends left beside them. A ping behind a lost chunk brought its resend within 50 ms, and after
a cut TCP joined several chunks into one segment. The kernel's pacing halves its gap after an idle spell, and its timers ignore it.
On faster links the estimate of a message's cost was 14 bytes a segment above what the kernel counted. That credit added up, and hid resends from the pacer.

**Fix.** A resend gives warning, since its segment is overdue first. `io::ResendGuard` reports such bytes as queued until a turn after they have left again, and meanwhile
the probe sends no chunk and makes no dial. Pings ride with chunks, writes are marked so that TCP does not join them, and the collector acknowledges a thin probe at once.
On every link the pacer now takes the kernel's count before each chunk, and keeps no credit.

The busiest 100 ms in percent of the link, from a capture on one probe's uplink in namespaces, on a busy machine. Loss is both ways, and a relay adds the round trip.
Each cell is one run of about 20 s, or the worse of two. The first row's old figures are the tester's.

| Link, round trip | 5% loss: before, after | Brief cuts: before, after | 20% loss: after |
|---|---|---|---|
| 10 Mb/s, none | 1.54, 0.94 | 2.53, 0.99 | **1.06** |
| 10 Mb/s, 40 ms | 1.43, 0.86 | 1.97, 0.91 | 0.93 |
| 10 Mb/s, 300 ms | 1.12, 0.89 | 1.95, 0.85 | 0.92 |
| 30 Mb/s, 120 ms | 1.11, 0.79 | 1.12, 0.79 | 0.77 |
| 5 Mb/s, none | 1.69, 0.92 | 2.22, **1.07** | **1.15** |
| 5 Mb/s, 300 ms | Not run, 0.87 | Not run, **1.09** | **1.15**, and **1.20** in replies |

At 100 Mb/s a slightly earlier build read 0.83, 0.90 and 0.97%. The test below read 1.30% on 4 Mb/s.

**Cost.** At first each loss stalled a thin link for a round trip and 100 ms, which was [thin-2](fixed/thin-2.md). The table is from before that fix and [thin-8](fixed/thin-8.md)'s, after which the test read 1.14% in three runs.

**Failed attempts.**

- Waiting for TCP's own timer after a loss left a probe 4 s behind even on a short way. One ping, a turn after the chunk, brings the resend sooner.
- Slowing the kernel to a third at every loss made it worse on long ways. That rate stays until the next acknowledgement, so new chunks were held up and then left too close together.
  It is slowed only for a run of losses now, and a turn counts from when a chunk really left.
- Telling a resend only by its late departure missed one that came 2 ms behind a ping.

## The thinnest links

At 4 Mb/s a window holds 500 bytes, of which a chunk takes 250 to 300. A list of the segments in each window that went over showed two causes.

| What filled the window | Change |
|---|---|
| The ping that asks for a resend, TCP's repeat of that ping, the resend, and an acknowledgement or two: 502 to 571 bytes | No such ping is sent where a chunk leaves under 400 bytes |
| A backlog's larger chunk, and three bare acknowledgements of pongs and receipts: 515 bytes | A receipt waits for the next pong, which halves the replies |

| The busiest 100 ms, in percent of the link, on a busy machine | Before, 4 runs | After, 12 runs |
|---|---|---|
| 4 Mb/s, with 20% and 25% loss | 1.10 to 1.14 | 0.86 to 0.88 |
| 5 Mb/s, with brief cuts | 0.86 to 1.12 | 0.86 to 0.99 |
| 10 Mb/s, with brief cuts | 0.87 to 0.92 | 0.81 to 0.94 |

The two changes were not measured apart. In the first row the probe now sends 9.3 to 11.0 kB of new data in 20 s, where it sent 17.2 to 18.4, pings included.

## Two resends in one window

Two chunks once left 39 ms apart: 1.28% of 10 Mb/s, in one of 36 runs of 100 s. Dropping chunks in fixed patterns did not repeat that at 120 or 300 ms, in 16 runs of 40 s. At 450 and 600 ms it did, and showed two causes.

| Cause | Change |
|---|---|
| A run of losses was noticed only while nothing was being repaired. So a lost resend and the lost chunk behind it left 44 ms apart. | During a repair the guard counts the segments in doubt |
| The kernel's gap follows the size of the segment before it. A full chunk came 50 to 90 ms behind a short one. | From a round trip of 55 ms the kernel is slowed to a sixth, where it was a third |

| 16 runs of 100 s each, on a busy machine: runs over 1%, the busiest 100 ms, and bytes sent | Before | The first change | Both |
|---|---|---|---|
| Mostly 10 Mb/s, 300 to 600 ms, with patterns or 5 to 10% loss. The changes were tuned on these. | 9, 1.36%, 6.3 MB | 5, 1.10%, 6.1 MB | 0, 0.99%, 6.0 MB |
| 5 to 30 Mb/s, 40 to 600 ms, 3 to 10% loss both ways | 1, 1.10%, 12.7 MB | Not run | 0, 0.99%, 12.4 MB |

Single runs sent up to 16% less. How long their seconds waited was not measured.

Those runs had a sixth on every way. That failed the test of the thinnest link in seven runs of eight, at up to 1.5%, probably since new data was held up and then left with a resend. So short ways keep a third.
Eight more runs of 90 s, at 70 to 600 ms and up to 20% loss, then read 0.75 to 0.97%.

**Left.** Before these changes, one window at 20 Mb/s, 400 ms and 10% loss read 1.05%: two new chunks and six small segments, some of them probably a dial's. It did not recur, but nothing was changed for it.

**Tests.** `test_thin_link.py`, `ResendGuard` and `OnAVeryThinLinkAReceiptWaitsAWhileForAPong`.
`test_probes_10_heavy_loss_keeps_the_thinnest_link_within_1_percent` stays in `tests/known`, since it counts acknowledgements, which a busy machine can bunch up.
So does `test_probes_10_losses_during_a_repair_are_resent_apart`, which needs the probe to act within a turn. It failed three runs of three before, and passed three of three after.
