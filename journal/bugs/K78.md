# K78: 10 s, case `second-fault`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `second-fault`: the returning collector's stream takes 24 s to catch up, with 34,674 `served_late`. "Not mended".

**Traced.** On one busy machine the follower of all sites took 13.8 s to catch up after 35 s. Its own parsing and digesting were about 8 s of that. Queries took 2.6 s, and summing the unseen share 1.8 s.
So `record.py` now digests in another process. Its limits are the same, and a model tester who had not written the change judged it as strict.

**Failed attempt.** Ordering a page so that no shard runs ahead of the others saved about a tenth of the rows before the deadline, and no time that could be measured. It was dropped.

At 277cb644, with four cores for each collector, live seconds took at most 3.3 s. The follower of all sites still took 19 s to catch up at the collector that had returned, and 17,861 groups were `served_late`.
Its pages of 10,000 rows took 0.3 to 2.7 s each, while that collector's cores were nearly 90% busy. A follower of one site had caught up in 1.3 s. With 24 sites no limit was broken.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`.
