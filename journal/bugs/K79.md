# K79: 10 s, case `no-etcd`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `no-etcd`: 365 `served_late`, at 10.1 to 11.5 s in the first round.

Part of `served_late` was the checker's own time ([K78](K78.md)), and [K63](fixed/K63.md) is mended. With 18 sites and two cores for each collector, at 1f826ecb, 15 groups were `served_late`, at up to 11.1 s in the examples printed. All examples were of the collector that had just restarted, where one page of the stream took 2 s while its cores were full.
The cause of that pause was not found.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`.
