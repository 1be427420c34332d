# One scheduler, and thinning in overload

**Problem.** Twelve files of `cluster` heeded "strained", each in its own way, and one strained collector slowed every other's backlog. Nothing lowered the input when live work alone did not fit.
All figures are from one run each, on a machine whose load average was 45 to 200.

## The scheduler

The rules moved into `schedule/scheduler.cpp` with their times unchanged, since [overload](overload.md) had tuned them. The turnstile still counts bytes and widens the backlog, but is told its caps and when to trickle.
In `--mode overload --seeds 1..60`, no seed was late before or after, and the groups over 5 s went from 1,515 to 1,310. That is within what any change moves them.
With a thinner trickle once a shard is 2 s behind, two later builds gave 873 and 687. They had other changes too.

## When to thin

Samples that were not taken cannot be had again, so a false alarm costs more than a slow one.

| Rule | Outcome |
|---|---|
| 2 s behind for 12 s, with the worst of the later half no better than that of the earlier (c0fcaa3e) | Fired in 4 of those 60 seeds, all of which the cluster can carry |
| A lag that grows for 10 s, or lasts for 24 s and is not falling. A peer that comes or goes starts the count again. (kept, 48ba6e31) | Fires in 1 of them, for one step. In seed 31 two collectors are cut off at once. Forgetting a lag that was caught up did not help it. |

After a fault the lag leaps to 6 or 9 s, stays there for up to 10 s, and falls. Under overload it climbs from nothing. The price is that twice the capacity takes 12 s to notice.

Probes are asked for a number of halvings, and not for a size of batch. With a size, the two ends of a lane would choose different rates, and the denser end's records would be matched for nothing.

## Not oscillating

A closed loop in `scheduler_test.cpp` offers 1.3 to 10 times the capacity for hours. The first version remembered that a step back had failed, but not at which step.
After a double step, the first step back succeeded and wiped that memory: 35 changes an hour. With the step remembered it makes at most 4 in the first hour, and 2 later.

## Overload still feeds itself

`simulate --squeeze cores` has three shards, two of them on one collector. At half and a quarter of the samples the lag stayed at 8 s. Standbys stepped in for a shard that was only slow,
each with a cold read of five full seconds, and jobs of the backlog, which was sampled in full, took 10 s. While probes thin, no standby now steps in for a late shard, and the backlog waits for calm.
Together these brought full sampling back 24 s after the surge, where it had taken 44. They were not measured apart. The run still takes three steps, and is 4 s behind when the minute ends.

Real processes, with the first rule: `bench --sites 10`, each collector pinned to a busy core and stopped for four fifths of the time, for a minute. The first step came after 20 s and the fifth after 57.
The newest final second was then 12 s old, having been 46. Full sampling was back 24 s after the end. No answer was wrong, and the largest collector took 474 MiB against 228.

With the kept rule (0c60e1c2): 14 sites, with all three collectors pinned to one busy core for a minute. Steps came after 12, 34 and 57 s, and the lag stayed at 6 to 8 s throughout.
Some seconds of that minute took 62 s to be final, and 524 groups were served late. Live seconds were on time 3 s after it, and full sampling and the backlog were back after 14. No answer was wrong, and the largest collector took 369 MiB against 310.

**Left to do.** One step at a time is slow. The growth of the lag tells how many are needed. The thinning also goes to all lanes, though only one trio may be overloaded.
