# Right rows, wrong verdicts

Played through 0.3.0 (`tests/system/test_report.py` has the traffic), right rows gave these lines:

| Case | 0.3.0 | Now |
|---|---|---|
| 3% missing while the far site's other tap is dark | 0 to 0%, `met` | 0 to 3%, `inconclusive` |
| 2% loss for 10 s at 1 in 1, then none for 30 s at 1 in 16 | 1.69%, mean delay 28.4 ms | Within a tenth of the true 0.5%, and 0.3 ms of the true 22.5 |
| Dead for 24 s of 60, with 7 packets lost | 0.19%, `met` | Available 60 to 78%: `breached` with a limit, `inconclusive` without |
| Red to a hub, then Blue, which drops 5% | Red `breached` | "Red + Blue" |
| Half the traffic in WireGuard, losing 5% | `met`, 100% coverage | Half unseen, `inconclusive` |

Each consumer had added rows up for itself. Now `Figures::add` sums over time, and `RowSum` over probes.

## Weights

Weighing every roll-up would have turned each short list of delays into buckets, and nearly all flow rows are such lists. So a roll-up
counts samples until it meets a second rate, and only then scales its sketch. Rows at one rate read as before, bit for bit.

The range needs an effective number of samples. Kish's, from the average squared weight, is too narrow when the loss falls in the
shed seconds, which is when it does: 1% of the packets at 1 in 256 gives a weight of 3.5 where the lost samples have 256. The coarsest
weight always holds, but one shed second would blur a month. The sum of the lost samples' squared weights costs one number, and equals
Wilson's interval at one rate. `estimates_test.cpp` checks that it holds the truth in over 93% of samplings of four mixtures.

An incident's share comes from the trace, which had only samples: 20% for 10 s at 1 in 1 and then 5% for 30 s at 1 in 16 read 17.6%, not 8.75%.
Asking for the path's row afterwards needs no new field, but the answer would change when the seconds expire. My first try stored runs of
seconds with their rate. Two older tests refused it: hours outgrew their share of the disk cap, and a run that spanned silent seconds gave
another share from roll-ups than from seconds. A mixed roll-up now keeps each minute's weighed packets, in one bit where the rate stays.

## Time

Y.1540 calls a block of time unavailable if its loss ratio passes a threshold. We use 0.75, as we recall it from the 2007 text; we could
not check the newest edition. Lower ones would call one lost sample in two an outage. The standard assumes test traffic, and ours stops:

| Option | Dead for 24 s |
|---|---|
| Count seconds that lost most of their packets | 5 s |
| Also the silence between them | 13 s, which is certain |
| Also the silence until the next delivery | 24 s, but a failover would count as a day's outage |

The last two are the ends of the range. The denominator is the time with traffic, since over the report's default day those 24 s are
99.97%. With no limit on availability, time down is held against the limit on loss, and can only make a line `inconclusive`.

Roll-ups are cut by block and not by time, and a backlog's seconds come out of order, so a roll-up cannot count silence by itself.
Closing short gaps would merge exactly, but costs about as much as exact bits on a thin path, so each second's state is kept.

An outage in which no *sampled* packet is lost looks like a pause. Doubting every silence would make each thin path
`inconclusive` for ever. So a sampled path's silence is suspect if its last 64 seconds make it too long for chance. At odds of 1 in 10^5, that
doubted 0.033% of a healthy path that has samples in half its seconds. At 1 in 10^6 it is under 0.02%. The price is that a sender's own pause is doubted too.

## An outage that loses no sample

That rule cannot help a thin path: 30 packets/s at 1 in 256, dead for 24 s of 180 while one sender tries 7 times, looked the same as a
pause. Slices already held what tells them apart: each direction's exact count, and a witness for every packet of a quiet one.
These options were reasoned out, and only the last was built.

| Option | Why not |
|---|---|
| Count missing witnesses as lost | Loss needs every rule for NAT, expiry and bad clocks, and counts must stay counts of samples |
| A new reason in `unknown_because` | It names a probe, and no probe is at fault. Incidents would list a blind tap. |
| Store every second that had traffic | A row a second for each thin path, which is most of a large network |
| Compare the two ends' counts | A second's packets arrive in the next, and a busy second carrier swamps the difference |
| **Store a second only if all its packets vanished** | Chosen. Nothing is stored for a healthy path, and a calm second waits only for its first arrival. |

The far side must be explained packet by packet, so a rewritten packet, which arrives as a stranger, clears the second. Only far taps on the
entry's carrier need explaining, or Red's traffic would hide Blue's outage. The test has that case. Through 0.4.0 its three dead paths were all `met`, and so was a watch
that lost the 7 tries among 4,700 packets. A watch's line now takes its path's time, and its losses count for a path with no sample.

My first design let any vanished second make the silence after it suspect, as a lost sample does. But good unsampled seconds are silent too.
At 1 packet/s, 1 in 16 and 0.1% loss, that is 16 s in every 1,000, or 1.6%: a healthy path would never meet a limit of 1%. Hence three packets.

Three are enough for doubt, but not to wake somebody. At 1 packet/s, 1 in 256 and 1% loss, three strays between two samples are common. An
incident and an alert therefore need five within 15 s. By arithmetic that path has such a spell once in four months, while a sender that
backs off from 200 ms tries seven times in 13 s. One function finds the spells for both.

## What `wan` cannot see

A mark in the `wan` row itself needs the edge's records, so a dead edge would hold `wan` up, and a wholly tunnelled path has no row to
mark. `unavailable` would make every export of such a network fail. So a page says it beside its rows, from the `egress` rows in the same
sheets and the report's own sum. The metric cannot use that sum, since segments commit apart and a counter cannot take a guess back. It counts
the flows that no hand-off saw, and the test holds the two within 6%.

Pages of flows and a watch's line compare their own flows in the same way. A ranking reads only its leaders and the stream reads blocks, so
neither can. The ranking asks for its period's paths as well, and all streams share one such sum every 10 s. A network with no edge asks for neither.

## Roll-ups of 0.3.0

They kept their coarsest rate alone. The report used to doubt them if a period's parts differed in rate, which misses a row that is one
mixed minute, and blurs a month for one change. Doubting every sampled one would void all history. The network file's history tells which
can be mixed: those coarser than the finest rate that it allowed at their time, which takes in shedding. Only their weight is in doubt, so
a month with one such minute keeps a narrow range. Time before the oldest kept version may have had any rate, so all of its sampled roll-ups are in doubt.

## Lists that are cut

The console said "at least" once a list of the status had 1,000 entries, but each collector had cut its own at 256, so three never reached
that. Two gauges stopped there too, and a bad clock beyond the cut went unnamed. The status now counts what it leaves out, and keeps a path for each fault.

## Long periods

`archive_bench DIR --recorded-seconds 10 --only-shard 23 --seconds 15000 --only-queries survey` reads 4 hours of 36 of the reference load's
3,100 or so paths and probes. It ran on one thread of a busy machine, below the API. The last column multiplies by 180 and 86, fixed costs included.

| Read | Measured | A month of all paths, on one thread, by that estimate |
|---|---|---|
| A report's rows | 1.3 ms | 20 s |
| A carrier's incidents | 1.3 ms | 20 s |
| All incidents | 11 ms | 3 minutes |
| A watch on a port | 620 ms | Hours |

The listener gave up after 60 s, but incidents and matrices went on reading, and one slow watch cost the whole report. Reading now stops after
45 s and names the rest, and watches are read last.

## Names

Looking carriers up in the network file of the time needs no new format, but etcd keeps 64 versions, and a month that spans a
renaming would have to be cut at a second that has expired. So verdicts record carriers, and the file's history serves only for
0.3.0's rows and for thresholds, which must follow a renaming or an old breach would turn into "no thresholds".

One second on a crossing route makes a period's line shared. Splitting by second would blame the near carrier alone for each
second in which nothing arrived.

## A link of unknown speed

| Option | Why not |
|---|---|
| Require `link_mbps` | Sites and probes are all that a file needs |
| Infer it from the tap's peak traffic | Reports go upstream, and a tap sees the download, or traffic that is policed after it |
| Catch up at twice the live rate | Live reports at 1 in 1 can pass 1% by themselves |
| 10 Mb/s, but as before on loopback | Chosen. A fast site that never gave its speed now sheds until it does, and its probes say so. |
