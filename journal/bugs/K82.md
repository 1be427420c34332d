# K82: Memory

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Memory: no budget is built. Every fault case but `dead-probe` passes 1 GiB, up to 1,737 MiB in `second-fault`. Catch-up takes 1.39 times the steady level against 1.25.

**Outage length.** It does not show in the peak. `sojourn bench --sites 12 --fraction 0.5 --duration 650 --cut-sites 3 --cut-at 20` at 1f826ecb, one run each, side by side on a busy machine:
the largest collector took 293 MiB with no cut, 232 MiB with one of 30 s, and 280 MiB with one of 300 s. An earlier pair at 40 sites gave 508 and 618 MiB, but those runs differed in length, and had no control.

With one collector down, the peak at the reference load was 1,062 to 1,121 MiB. At 277cb644 the peaks of `second-fault`, `ten-sites` and `blackout` were 963 to 1,086 MiB.

**Mended in part.** There is now [one budget](../memory-budget.md), which held through faults at a quarter of the load. The reference load has not been run with it.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`.
