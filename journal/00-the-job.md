# The job, the target and the baseline

## The main job

Turn the packets that probes see into final delay and loss for each flow, path and second, which an operator can read.
The number that matters most is **time to final**: from the end of a second until a reader has that second's final row,
at full load, with every answer right and reports under 1% of every measured link. Next come report bytes for each
record, which set how much can be sampled, and records for each collector CPU second.

## The target

The customer has 40 sites and 160 probes at 400,000 packets a second each. One packet in 16 is kept, which makes 4 million
records a second over 500,000 flows. They ask for final results within 10 s. We aim at 3 s with a 2 s loss wait, at 10
bytes a record against 29 for the nearest open tool, and at 250 sites by adding collectors.

## Why it needs several machines

- **The input is in 40 places.** No probe knows anything alone: a delay is the difference of two machines' stamps, and a
  loss is one machine's record with none from another. Missing reports and missing packets look the same until both
  sides are known to be complete.
- **An acknowledged batch must outlive a collector.** That takes two disks on two machines before the acknowledgement, and
  a third machine to carry on while one is down.
- **Final must mean final across failover**, so the collectors need one agreed record of what has been committed.
- **Growth.** 25 million records a second is more than one machine can receive, store and join.

## The baseline

The tag `baseline` is commit 0e37a24, where the whole job first ran from tap to final row. It sent 64-bit digests
with every flow key in every batch, and always waited out the loss wait.

`sojourn bench --sites 4 --duration 12 --flow-seconds 3`, a tenth of the reference load, once, on a busy 32-core machine:

| Measure | Baseline |
|---|---|
| Time to final | p50 2.71 s, p99 2.89 s, max 2.90 s |
| Packets decided | 71.6%, and 78.9% of distinct ones |
| Wire bytes a record | 18.3, with probes shedding; 24.2 with none shed |
| Peak report rate | 1.42% of a link |
| Collectors | 2.03 cores, largest 303 MiB |
| Probes; etcd | 0.95 cores, largest 23 MiB; 0.37 cores, largest 47 MiB |
| Wrong answers | 2,032 delays outside their bound, 8 false duplicates, 6 falsely degraded, 3 missing rows |

So the baseline ran, and its small demo was right, but at real rates it broke promises. We tagged it before running this.
On an idle machine its peak report rate was 0.95%, and two runs had 13 and 1,673 wrong answers.

**It could not carry the reference load.** On an idle 32-core machine, `sojourn bench --duration 15` at its near ancestor
918b825 kept 19 cores busy and had not ended after 70 s, in three runs of three. At a quarter of the load, the tag itself
had not ended after 45 s, again in three of three. We had expected it to be slow but complete. The first full-size run with no
wrong answer was at 0839ff9, after the changes in [record-encoding](record-encoding.md) and [join](join.md).

Current figures are in [docs/performance.md](../docs/performance.md).
