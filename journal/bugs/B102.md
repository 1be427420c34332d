# B102: sites that return make healthy paths late

State: open. The causes below are mended, but `ten-sites` [still fails, and takes more memory](../../docs/performance.md#when-ten-sites-return).

Found by the project's own runs, and repeated by a model tester: 1,648 to 4,311 late groups at the reference load, where 0.6.0 had none.

**Causes.**

1. The last seconds of the outage are still live when the sites return. As the oldest they went first, so every shard was at once 4 or 5 s behind, and probes were told of [late scouts](../late-scouts.md).
2. A loss on a healthy path then waited until all input near it had been scouted, the backlog too. A calm cluster never waits for that, and a late one gives the backlog no time.
3. One lane to a returning site put the healthy tap's review under the backlog's rules, for all its lanes.

**Fix.** A lane that is catching up has its overdue seconds judged after those that came on time. Collectors say which unread seconds are owed, because their input came on time,
and a tap that was in touch waits only for those. What a shard sheds, or finds unread as it changes hands, counts as owed. [The decision](../late-scouts.md#only-input-that-came-on-time) has the figures.

**Cost.** A returning site's last seconds before its return come later under strain. A leak that only a backlog shows no longer excuses a loss at a tap that was in touch, just as in a calm cluster.

**Left.**

- A shard that is 8 s behind still moves its seconds to the backlog unscouted, and losses near them wait for it.
- A row that waits only for a review has nobody in `waiting_for`. Reports take a name there for a probe whose records are missing, so it needs a field of its own (`test_b102_*` in `tests/known/test_lateness.py`).
  The status does say `a review for leaky taps is open`, where it used to blame the backlog (`OpenReview.IsNamedInTheStatus`).
- The backlog itself is no quicker.

**Test.** `ReturningSites.HoldUpNoLossOnAPathThatStayedInTouch`. No earlier test had late scouts and a backlog at once.

## A second look

We counted one collector's jobs in three runs of `ten-sites` at the reference load. Only the first was of unchanged rules, and the host disturbed the other two badly. These are the first's figures, for each 10 s.

| From second | CPU seconds of live jobs | Of the backlog's | Time with a late shard | Age of the oldest owed second |
|---|---|---|---|---|
| 10, calm | 11 | 0 | 0% | 0 s |
| 40, ten sites cut off | 20 | 0 | 0% | 3 s |
| 50, they return | 16 | 1 | 82% | 41 s |
| 60 | 17 | 2 | 96% | 50 s |
| 70 | 16 | 1 | 22% | 61 s |
| 80 | 14 | 3 | 0% | 70 s |
| 90 | 0 | 7 | 0% | 63 s |

**Causes.**

4. A calm collector takes late shards off its peers, and owes all that it finds unread in them. The outage's last seconds then waited at the end of the backlog, and healthy paths' losses near them waited too: 51 s in that run.
5. Verdicts that wait for a review had 2 MiB a shard, or about 23 of them. A backlog's wait long and take that room, so live ones were judged again.
6. A verdict that was kept was still judged anew at each slot, about three times in all.
7. By reading: scouts gave way to a slow stream as the backlog does, which makes them late and so adds work.

**Fix.** The last 10 unread seconds that a shard owes go ahead of live work. Live verdicts have room of their own, and one that is whole is not tried again. Scouts take any spare thread.

**Cost.** Up to about 6 MiB more for each shard while reviews are awaited, and up to 10 more tries as a shard changes hands. The fixes for 5 to 7 were not timed one by one.

**Tried.** Unlimited room for waiting verdicts, alone and with no giving way to the stream. The worst times were 64 and 65 s, in the two disturbed runs.

**Left.**

- The backlog gets a tenth to a third of one core while traffic lasts, and nearly all of it is judged twice, since its reviews close only once all of it near them has been read.
- In that run nothing of the returning sites after second 60 turned final, nor anything after 85, and live jobs stopped. The rehearsal's disks of 8 GiB probably fill, as the backlog pins input. We did not read their free space.
- Live work nearly doubles during the outage itself, though 44% of lanes have input from one end at most. Scouts are late then, so lossy seconds are judged more than once. We did not find what first makes them late.

**Tests.** `ReturningSites.HoldUpNoLossWhenShardsChangeHands`: without the fix for 4, one second of 12 was not final in a minute, and with it the worst took 5 s. Two tests of `WaitingRoom` cover its rules for 5 and 6, but not the worker's use of them. 7 has no test.

## A third look

**Causes.**

8. Scouts were late from the return on, since they ran only on spare threads ([calm-lateness](fixed/calm-lateness.md)).
9. The backlog got 5 to 10% of a core on a collector that was not late. Early tries filled its threads, and readers had the backlog's own seconds judged for them, which took up to 58% of a core.
10. Nearly all of the backlog was judged twice.
11. A collector near its memory budget took the backlog's reports at a trickle, though the seconds that waited for them held more memory than they would.

**Fix.** Scouts go first. The backlog keeps one thread of three while no shard is late, and readers have nothing judged while it runs on a busy collector.
Once its room for waiting verdicts is full, it only scouts the seconds of probes that were out of touch, and judges them when their reviews close. Memory no longer slows its reports.

**Cost.** A reader of a busy collector is told that old provisional rows are unavailable, where it had them made. A large backlog's rows that need no review wait for it too.

**Tried.** One old report for each live one, whatever the lag. Healthy paths then took 46 s.

**Left.** A collector's four cores are nearly full from the return on. Disks of 8 GiB near their reserve 10 to 20 s later, with 4 GB of input, and the returning sites' new seconds are then late.
A collector passes its memory budget. In a heap of 1,073 MiB, live joins took 559, their blocks 129, verdicts 115 and the metrics' sketches 47.

**Tests.** `SchedulerTest.ABacklogKeepsOneThreadUntilLiveSecondsAreLate`, `.ReadersHaveNothingJudgedWhileABacklogRunsOnBusyThreads` and `.ABacklogsReportsDoNotTrickleForMemory`. `JudgeTest.OnlyScoutsWhatWasOutOfTouchUntilItsReviewsClose` covers the judge's part of 10, but not the worker's.
