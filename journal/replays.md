# Closing the time around a replay

**Problem.** A probe that reads a file declares the rest of time unknown. Seconds out there have no rows, but a rolled-up
row is final only when all of its seconds are, and a final second can take no later capture. The first release closed
the hour before a file at once, the rest of its minute after 10 s and the rest of its hour after 5 minutes. A user who
checked one capture and then replayed the next lost it without a word.

| Option | Why not, or why |
|---|---|
| Never close them | The last minute and hour of every replay stay provisional. |
| Show the roll-up as final, and leave its seconds open | A later capture would change a final row, or the row would not be the sum of its seconds. |
| Longer timers (3d39dfa) | Any timer is too short for one user and too long for another. This one broke a test of the promise that a replay's roll-ups turn final. |
| Make the probe fail | It must exit 0 at the end of its input, and a retired probe's late spool is no error. It warns instead. |
| Close them when a reader asks for a roll-up (kept, d2a8bc9) | Closing has no other use, so nothing is lost that need not be. |

**What it costs.** A read has an effect, which is surprising: after looking at hourly rows, a capture of that hour comes
too late. The first such query waits 500 ms for the block, so that a reader who asks once sees no difference from the
timers. Clusters whose probes report the present never wait.

We first kept a timer of 10 s for the rest of the last file's minute. A client written from the interface alone then waited for final seconds,
asked once for `step=60&state=final`, and got no row and nothing in `unavailable`. That timer is gone: it saved only a capture of the same
minute that came within 10 s, after a roll-up had been read. The hour keeps its 5 minutes, since far more can be lost there.

## Knowing when a replay's rows are all there

**Problem.** One test run in about 40 on a busy machine read a second capture's rows and found one direction missing for a
second or two, with nothing in `unavailable`. Three seconds later they were there. We first suspected that the other probe's old
ending had closed those seconds. A log of every request showed two faults instead, and both were needed to mislead the reader.

| Fault | Cure | Not chosen |
|---|---|---|
| The status said that nothing was unfinished. The API kept it for up to 350 ms, and peers' digests were up to 250 ms older still. | A status is made after its request, and after an echo. Each collector checks the shards that it holds itself. | Asking every peer for a digest: exact at any size, but a second round trip and a new message for each reader |
| Provisional rows had been made before one site's records came. The other direction then turned final, and left the second with no provisional row. | An overdue second with new input and a silent direction counts as never shown, so the reader waits for its rows. | Remaking all outdated rows: every late second would cost more, just when there is no time |

After that, 400 runs of 400 passed. With more than three collectors, the status of the shards that one does not hold still comes from
digests, and can be 250 ms old.

## A replay after the network file changed

**Problem.** After a site was added and `up` resumed, the old probes read a short capture to its end before the cluster's new settings
reached them, some 40 ms after their start. Of 1,200 packets, 400 were unknown and 400 were in no row. A live probe loses only those 40 ms.

A file can wait, so it is now read once the settings have come, and that run is exact. It costs a handshake and two round trips before the
first frame. Trusting `--config` over the saved settings would mend only this case, and not a file changed by `apply`. With no collector in
reach the probe starts after 5 s, under the settings that it has, so that it still spools.

## Two holes in the pause for a second capture

Both gave final rows that were unknown, for seconds that every probe had captured. Neither showed on a calm machine. We
replayed two captures in random orders while threads and syncs stalled at random, and compared the rows with `analyze`'s.

| Hole | How it showed | Cure | Not chosen |
|---|---|---|---|
| A probe's pause ended at its hello. Until its new opening gap came, the old one closed an earlier capture. | 0 of 120 runs without stalls, 28 of 250 with, and 0 of 100 after the cure | Past runs' opening gaps pause for the whole grace. | Sending the gap with the hello: a file's first stamp is not known by then |
| The pause was kept in memory, so a collector that restarted between two probes closed the rest. | By reading the code, and then in a seeded test | The ledger shows whether a probe's last run followed an ending. A collector that starts takes that as just now. | Dating it by the run's rank: that reads a wall clock, and the other probes may have been waiting for a collector all along |

The second cure can hold an ended probe's lanes for 3 s after a collector starts, and their old seconds for 30 s.

That long pause at first followed every comeback, also a live probe's, and a rare `mixed` seed missed its deadline by it. With only long runs and four faults
it was 1 seed in 100: a probe drained its spool, ended and came back 16 s after the last fault, and held another probe's second from 85 s earlier.

| Option | Why not, or why |
|---|---|
| Count the deadline from the last comeback | The test would pass, and operators would still wait for nothing. |
| Ask the probe whether it reads a file | A stream can carry old stamps too. |
| Judge by the new run's first gap | A run that has had no frame has none to judge by. |
| Pause only once a returning probe has sent a batch over a minute older than its hello (kept) | Until then no old second has been opened, so there is nothing to protect. None of the same 100 seeds fails. |

A live probe that comes back and is not heard for a minute still looks like a replay.
