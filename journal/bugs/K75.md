# K75: 10 s, case `blackout`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `blackout`: 17.4 s for 17 groups of rows, and live again in 10.3 s against 5.

Part of `served_late` was the checker's own time ([K78](K78.md)), and [K63](fixed/K63.md) is mended. At 277cb644, with five cores for each collector on one machine, the first collector to have a live second took at most 8.6 s. But 12,833 groups were `served_late`, and sites were live again in 8.9 s.
The collectors used about four cores each until the backlog was done. With 18 sites and two cores each, at 1f826ecb, the case passed, with live again in 6.5 s. No order of work was found to mend: what is short is CPU.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`.
