# Two changes to the collectors, checked by a model that wrote neither

One is [the queue of lane jobs](one-queue.md). The other is [rows that wait for etcd](rows-that-wait-for-etcd.md), with [sick parts](sick-parts.md),
[a second failure](a-second-failure.md) and [room for input](room-for-input.md). The check took about twenty minutes, on a machine at a load of 80 to 170.

**No wrong row was found.** Five faults of the queue were found by reading, and its author mended them. One fault of the second failure is open.
The queue catches up more slowly than before when there is little headroom. Neither change was run at the reference load here, or under a thread sanitizer.

## The queue

All five were only read, and so were their mends. None was made to happen in a cluster.

| Fault | Harm | Mend |
|---|---|---|
| A review is asked for once. If it closed and then opened again, as after a restore, nobody asked again. | A second parked for ever | Such seconds wake. `APlan.AsksAgainForAReviewThatHasGoneBack` |
| A late probe's return moves the loss wait's end back. A second could then be judged and turn final before any scout had read it. | A notice never filed, so false loss on other lanes | Every judge scouts what is unread. No test. |
| A lane's cost began at zero, so one job took every new lane. | One thread at work in a failover | A new lane costs what others have. No test. |
| An errand that never began left an empty judge, which passed for a run under way. | The backlog lost its order | That judge is dropped. No test. |
| A deputy's bytes still counted once it had gone. | Memory overstated, which can cost samples | They go with it. No test. |

Reading found nothing else in what wakes a parked second, in what a judge forgets and reads again, or in what bounds the joins and shelves.
Threads share only the shelf, which is locked, and batches' headers and bytes, which do not change. The deletion of input was not changed.

## Waiting rows, sick parts and a second failure

| Promise | Verdict | How |
|---|---|---|
| An acknowledgement means two disks in two zones | Holds. The quorum is as it was, and a newcomer is taken only if no zone is lost by it. | Read, and simulated |
| It survives a lost disk | Held in 12 runs of the rig: the survivor lagged, the other two crashed, and one came back empty 40 s before the other. Whether a shard moved in them was not checked. | Tried |
| Final rows never change | Holds. Blocks and swaps are as they were, waiting rows have checksums, and a settlement that another block overtakes is judged again. | Read, and simulated |
| A provisional loss is never taken back | No seed broke it. | Simulated |
| A rolling upgrade from d6d16959 | `test_rolling_upgrade.py` passed once, from that build to one with both changes. | Tried |
| A second failure stops only its shards | Saving goes on. But [if only one of the two returns](bugs/one-of-two-stays-down.md), those shards count no gap until the other is back or removed. That is new. | Tried. Open. |

The pause of etcd's leader, the slow disk's debt and the cap on results were only read. The probe's smaller packets were not checked.

## Fresh seeds

| Build | Seeds | Modes | Failed |
|---|---|---|---|
| Without the queue | 96, and 8 of `waiting` that ran out of time | `no_etcd`, `sick`, `upgrade`, `mixed`, `zones`, `split`, `disaster`, `overload`, `restore`, `growing` | 2 |
| With it, before the mends | 264 | Those and `waiting`, 24 of each | 4 |
| After the mends | 130 | The same without `overload`, `waiting` and `growing`, and with `routes` and `--squeeze memory` | 1 |

| Seed | Breaks | dd45f33a | Without the queue | With it | After the mends |
|---|---|---|---|---|---|
| `upgrade` 771400 | `progress` | Fails | Fails | Fails | Not run |
| `split` 781501 | `final_in_time`, by 1 ms | Passes | Fails | Fails | Fails |
| `overload` 771900 | `final_in_time` | Passes | Fails | Passes | Not run |
| `overload` 771905 | `final_in_time` | Passes | Passes | Fails | Passes |
| `overload` 773007 | `progress` | Passes | Passes | Fails | Fails |
| `overload` 774102 | `progress` | Not run | Passes | Fails | Passes |

- `overload` failed in 3 of 24 with the queue, where the manual had about 3 in 400. The two that now pass may only have shifted.
- In 773007 a trace of every errand showed nothing stuck. The backlog is read from the disk once for the scouts and again for the verdicts, and is still being judged at the limit. So being late does still add work.
- 771400 is the simulated operator's mistake. It raises the level while a probe that it has taken back is still stopping. That probe saves the new level, and the old release then refuses its folder.
- 781501 and 771900 were not traced.

## Restated and deleted tests

These were read, and not tried against planted bugs. No seed or limit was changed.

| Test | Verdict |
|---|---|
| `Saving.ACutSiteWaitsAloneAndEndsExact` | Weaker, as the promise now is: old provisional flows of all paths are named, and not given. The old demands stand for paths, and for one path's flows. |
| `Restore.ASummaryGivesWhatIsLeftBesideMinutesThatNobodyHas` | Its timing changed, from 290 s to 300, and its window from 240 s to 300. The demands are the same, and the reason is sound: the file that it damages now holds all of the old window. |
| `Gathering.ASumThatLacksProvisionalSeconds…` | Its timing changed: it looks every second, and not every ten. The demands are the same, but it no longer shows that flows last 10 s, which they do not. |
| Three of `SchedulerTest`, on the backlog's share of threads | Gone with that rule. No unit test now demands that a backlog advances while live seconds fill every thread. |
| `Turns.JudgeEachSecondInTimeForItsNotices` | Its heir has a real leak, which is stricter. It allows rows 3 s after their second, where the old one wanted `egress` after 1.75 s. |
| Five of `WaitingRoom` and `AFindingOnLegs` | Gone with presumed reviews. `APlan` has heirs for what is left. |
| `JudgeTest`'s two, `Tray`, `Board` | As strict. That a settlement which reads a gap is judged again moved to `APlan`. |
| The fake disk and the fake clock | Stricter: unnamed files take room, and time passes within a job. |
| `bench/counts`, renewed for the queue | Collectors' instructions fell. But in the first case "parts loaded" rose from 834 to 1,245, and "final path rows" fell from 234 to 192, so the two runs do not finish the same work. |
