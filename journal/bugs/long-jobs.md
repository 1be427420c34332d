# long-jobs: an overload is felt for a minute after its end

State: open, and rarer. The two changes that were tuned to seeds are gone.

CI found it, when a change shifted seed 1 of `Squeeze.TwiceTheCapacityThinsTheSamplingAndBreaksNoPromise`. Later changes shifted it back, which is no fix.

**Shows.** With `simulate --squeeze cores`, 3 seeds of the first 44 fail. Probes still sample less 58 s after the overload has ended. In one seed, a second from after its end took 36 s to be final. No row was wrong.

**Likely cause.** Single jobs take up to about 30 s there, probably on seconds that were sampled in full and then shed. A simulated collector runs one job at a time, so live seconds wait behind them.
That lag passes for more overload, and sampling falls to 1 in 32 under twice the capacity. Each step back then takes 7 s.

**Tried.** Ignoring the lag while a job of the backlog has run for over 4 s. The same three seeds failed, and the two that we read still fell to 1 in 32, so it was not kept. Peers count that lag too, and it outlasts the job.

**Test.** `test_long_jobs_end_with_the_overload`.

**A second try.** Seed 1 failed again, and so did seed 2 of `overload`. Two changes made both pass:

- A collector whose use is under half of what one step back needs takes two. That shortens the tail, and does nothing for the long jobs.
- At a handover, a lane whose two sites both send backlogs is not read first. Without any such reading, seed 2 passed and seed 1 failed.

The second was the seventh variant tried against those two seeds, and was not measured on fresh ones. So they may pass by chance. Neither change has a test of its own.

**The cause, by a trace.** The first job of a run of the backlog reads the whole window of its first second, which was sampled in full. Such jobs took up to 25 s, and shards that changed hands began them again.

**Fix.** While probes sample less, or jobs have lately been long, a job of the backlog stops when it has read about 200 ms' worth, and the next goes on from there. Both changes of the second try were deleted.

| Build | Seeds 1 to 44 | Seeds 101 to 160, which nothing was tuned to |
|---|---|---|
| When this was found | 3 fail | |
| With the two tuned changes | | 1 fails, with a second that took 30 s after the overload |
| With the fix, and without them | 1 fails: probes still sample less in 38 | None fails |

Those counts are too small to show a gain, but they show no use for the tuned changes. Seed 1, which CI runs, failed without the fix once scouts went first.

**Left.** The first live job after a handover still reads a whole window at once, and sampling still falls to 1 in 16 in seed 1.

**Two more changes, each after a seed of CI had failed.**

- Seed 1 failed again by 4 s: once the backlog was done, four steps back took 21 s. A collector now takes at once all the steps that its use has room for. `--squeeze cores` then failed 0 of seeds 1 to 44, and 0 of 40 fresh ones. `Overload.TakesBackAtOnceAllTheStepsThatItHasRoomFor` tests it.
- Seed 2 of `overload` failed after an unrelated change, with a second that took 11.9 s. A collector that was catching up an empty disk, at 85 to 98% of its loop, took three shards off a late one, since it was not late itself. One that is over 85% busy now takes none. `SchedulerTest.OneThatIsFullTakesNoShardOffAnotherThoughItIsNotLate` tests it.

Only seed 2 of the first 30 had failed, so its passing may be chance. We did not trace the late second to one of those shards.
