# B103: losing one collector of three makes results late

State: fixed on 4 cores a collector. `kill` [keeps the 10 s, its samples and its memory](../earlier-figures.md#between-070-and-080), though with only 6 to 30 MiB to spare. It was not timed again on 2 cores.
The one path that still fell short was [another bug](fixed/a-later-stage-hides-a-lost-twin.md).

Found by the project's own runs, and repeated by a model tester: 24 to 35 s to final at the reference load, where 0.6.0 took about 3.

**Cause.** Two survivors do not fit in 1 GiB, and each way of saving memory took the time that they needed.

- Shards dropped their live joins and took turns. A late shard keeps its turn, so that freed nothing.
- Matching fell to one thread, and a run of the backlog could drop live joins too.
- Freed pages were returned twenty times a second, and huge pages and caches were given up.
- Above 968 MiB, the stream's readers were no longer served from memory, and large answers waited for room. We found this by reading. It may be why [turning only the others off](../idle-figures.md#the-causes) still missed the 10 s.

**Fix.** The scheduler says which ways of saving there is time for, and all who read the gauge keep to that ([the decision](../memory-budget.md#time-goes-before-memory)). Live work always has every thread.

**Cost.** A collector that is short of both time and memory passes its budget, and the status says so. Greedy readers are then held only by the scheduler's places and the caps on unsent answers.

**Why the checks missed it.** The simulation squeezes memory or cores, and never both.

**Tests.** `Turns.EndOnceAShardIsLateAndBeginAgainAfterACalm`, which is short of both, `SchedulerTest.ALateCollectorPassesItsBudgetAndSaysSoRatherThanSlowLiveWork`,
`SchedulerTest.LiveJoinsStayWhileThreadsAreBusyOrShardsChangeHands` and `ProcessMemoryTest.KeepsFreedPagesWithNoRoomWhileTimeIsShort`. The API's reading of the gauge has no test of its own.

## The survivors' memory

**Causes.** Their scouts stayed late, so verdicts were kept and judged twice ([calm-lateness](fixed/calm-lateness.md)). And for 30 s after any lateness no freed page was returned, which held 140 to 300 MiB.

**Fix.** Scouts go first, and freed pages are returned twice a second even then. In one run the worst time fell from 5 s to 3, and the peak from 1,334 MiB to 1,001. That run also cut the archive's caches, which a profile then showed to hold next to nothing.

**Test.** `SchedulerTest.ALateCollectorPassesItsBudgetAndSaysSoRatherThanSlowLiveWork`, which had demanded that no page be returned.
