# long-jobs: an overload is felt for a minute after its end

State: open.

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
