# K83: 1% of the link

State: open. Handshakes and directories are fixed. Copies between collectors are not paced.

Recorded from the project's own runs and reading, up to 0.5.0.

| Part | Outcome |
|---|---|
| The collector's half of a handshake left whole, 1 kB at once | Fixed. A probe that sends its own in pieces names their size as the TLS server name, and the collector answers in kind. An older collector ignores the name. A dial on such a link takes 0.2 to 0.5 s longer, by the count of pieces. |
| A directory came in pieces of 250 ms of the share, and the kernel does not pace a connection's first ten segments | Fixed. Under 2 Mb/s each piece has a window of its own, and a thin link dials no standby meanwhile. |
| With no `link_mbps`, a probe may send 50 kb/s | No broken promise: 1% of a link is unknown until its speed is given. |
| The bench's relay reads 1.00 to 1.06% | Not looked into again. Captures of a real uplink at 100 Mb/s stay under 1% ([probes-10](probes-10.md)). |
| Copies between collectors, where one is behind a measured link | Open. One that returns with an empty disk took 1.9 to 2.8% of a 200 Mb/s link in 100 ms, with ten seconds of results to fetch. |

**Tried.** The kernel's pacing on each connection towards that collector, at its part of the 1%. The peak stayed at 2.8% in two runs, probably because the handshakes
and first ten segments of all those connections leave unpaced and together.

**Why the last is open.** The probes' shares leave room for copies of input only. That link also carries blocks, repairs, queries and etcd, over several connections
to each peer, and pacing them all within 1% needs a budget that they share and that says which goes first.

**Tests.** `test_the_collector_answers_a_handshake_in_pieces` and `UplinkTest.ALargeDirectoryComesWithinAThinLinksShare`.
Open: `test_k83_a_collector_behind_a_measured_link_catches_up_within_1_percent`.

## Sizing the link

`plan` now prints what collectors and etcd send across a measured link that lies between them. It fails if that is over 1%, and names the link that would do.
`check` prints a note, with what the link carries for them before any traffic. Bursts and repairs are still not paced, so the expected failure stays.

Measured on 0.6.0 with `demo` and three collectors on loopback, from the sockets' counters over 10 s, with 66 bytes of headers a segment. One run each, on a busy machine.

| Probes | Records/s | One collector to another, kb/s | etcd to a collector | Busiest between two members |
|---|---|---|---|---|
| 12 | 92 | 127 to 187 | 165 to 182 | 98 |
| 24 | 100 | 276 to 318 | 191 to 202 | 137 |
| 48 | 130 | 521 to 636 | 214 to 217 | 235 |
| 12 | 12,454 | 594 to 1,298 | 156 to 205 | 123 |
| 24 | 24,078 | 1,793 to 2,236 | 205 to 235 | 176 |
| 48 | 51,903 | 5,217 to 10,563 | 252 to 285 | 328 |

So a pair of collectors costs about 1,400 bytes a second for each probe before any record, and etcd is given 55 kB/s for each collector. Clusters of more than three were not measured.

**Tried.** `check` refusing a link that this upkeep alone would fill. It could not fire: the rule that each probe's share must carry empty batches already refuses those links.
Refusing every such collector would break files that 0.6.0 took, on links where the average fits.

Test: `test_check_and_plan_size_a_measured_link_between_collectors`.
