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

An outage in which no *sampled* packet is lost looks like a pause. Batches count unsampled frames, which could tell the two apart, but a
second with no sample has no row, and stored rows have no place for the counts. Doubting every silence would make each thin path
`inconclusive` for ever. So a sampled path's silence is suspect if its last 64 seconds make it too long for chance. At odds of 1 in 10^5, that
doubted 0.033% of a healthy path that has samples in half its seconds. At 1 in 10^6 it is under 0.02%. The price is that a sender's own pause is doubted too.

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
