# The first seconds after a blackout

**Problem.** After all collectors lost power, 0.4.0 took up to 43 s over a few paths of the first live seconds. We had blamed verdicts
that read 14 s back, and had concluded that the report budget could not bring so much input in time. That was wrong.

All runs are `bench/machines/play.py`'s `blackout` at the reference load, on 8-core virtual machines in three centres 70 ms apart, with
sites up to 300 ms away. Power losses were kills. Each line is one run.

## How we knew

Reading the status once a second showed that the probes' spools were empty 15 s after the restart, while the late rows took another 20 s.
So the input was there. A log of what each late verdict awaited showed that none read beyond the usual 6.25 s, and that some probes had
yet to send the slot just before their first live one, 12 s after they had connected.

| Cause | Now |
|---|---|
| A second that left the live window joined its shard's backlog. Two shards at a time work through theirs, so it waited for up to 14 others. | It is tried on the live judge whenever more of its input comes, ahead of any backlog. A try makes no provisional rows. |
| A probe should send the last 14 s of an outage backwards. It also read ahead from the oldest, and in a short outage those batches lie in the 14 s too, so they went first. | Nothing older is read until those seconds are sent. |

The probe's unit test had missed the second: its batches were so small that the whole outage was read ahead at once, and sent in the right order.
Our first new test had the same flaw, and passed without the fix.

| Cumulative | Late groups of rows | Worst | Live again | Backlog final |
|---|---|---|---|---|
| 0.4.0 | 162 | 31.8 s | 11.5 s | 35 s |
| Seconds that just missed go first | 10; 7 | 13.0; 12.6 s | 9.2 s | 32 s |
| The probe's order | 0 | 8.9 s | 8.6 s | 24 s |

The probe's change was not run by itself. In the overload simulation, on nine hard seeds, the first change alone takes the groups over 5 s
from 2,956 to 1,785, and the second makes no difference.

**It does not hold yet.** Four more runs, on a build whose matcher read far back more often and cost a fifth more, had 7, 10, 2 and 0 late groups,
and at worst 17 s. [Later runs](separate-machines.md) are of the release.

## Reading far back

A verdict that asked for one stage's last 14 s had all probes of both sites read for it. Now only those that it awaits are. On 13 hard
overload seeds that alone took the groups over 5 s from 3,427 to 1,641, and the failures from 6 to 4. 0.4.0 has 341 and none there.

That simulation prices bytes read, and so it caught two new matching rules that read far back on healthy traffic. Neither showed in any other test.

## More threads for the backlog

| Backlog runs at a time, in turn | Backlog final | Most memory |
|---|---|---|
| Four | 33; 28 s | 1,215; 1,196 MiB |
| Two (**kept**) | 37; 35 s | 1,166; 1,109 MiB |

The backlog has 60 s, and memory is already over its goal. A run also stands idle for about half of its time, while its 4 MB of verdicts are committed.

## Overload on small disks: not mended

With one core a collector for a minute, the 8 GiB disks reach their reserve 5 s after the cores come back, and 3 s before the first backlog job can start.
Input takes 75 MB/s on each disk, since every collector has a copy and the stored form repeats each batch's keys. No order of judging helps with that.
Four runs at a time, and the oldest shard first, changed nothing that we could see. It takes two copies of input, stored as it came.

Those runs did show two other faults.

- As disks went in and out of their reserve, all shards moved to whichever had room, and the work that would free them was thrown away. Shards now stay
  while too few disks take new input. We did not time that by itself.
- **The status said that nothing was unfinished.** It joined the collectors' digests, and a shard that has just moved is in none. A digest now says
  which shards it covers, and for the rest whatever is not known to be final counts as unfinished.

## A returning collector's stream: not mended

In `second-fault` a follower of all sites gets each page of 10,000 rows from the returning collector in 2 to 5 s, which is about 4 s of traffic.
So it hardly gains. The collector has no history yet and asks its peers, while every other follower replays too. We did not split that time further.
