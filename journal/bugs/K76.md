# K76: 10 s, case `overload`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `overload`: at least 60 s after it has ended, and about 100 s until all is final. Seed 950033 with `--mode overload` takes 26 s.

**Mended in part.** In `overload` seed 8, two collectors were saturated for 20 s while the third was half idle. It relieved nobody until it had all old input, and third copies wait while any collector is strained.
It now takes a late shard once it has that shard's live input. The seed, which `Simulation.CatchesUpWithLittleHeadroom` runs, then passes.

The gain elsewhere is within the noise. In two comparisons of 100 seeds, 5 were late where 6 had been. Groups over 5 s went from 7,016 to 6,303 in one, and from 7,282 to 8,251 in the other.
Seed 53 failed `progress` before it, and is only late now.

**Failed attempts.** Relief after 1 s of calm left 6 of 100 late. Taking any shard of a late peer left 4, with more slow groups. In the seeds that stay late, two or all three collectors have no time to spare.

The case on real processes has not been run since. Probes now [thin their sampling](../one-scheduler.md). With 14 sites on one core for a minute, the backlog was final 14 s after the end.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`.
