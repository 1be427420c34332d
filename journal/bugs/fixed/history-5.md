# history-5: a machine whose disk is put back has an etcd member that panics at every start

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** crash. **Promise:** P17 ("put back ... it catches up unasked"), with P16's etcd member on the same machine, as docs/deploying.md has it.
  docs/cluster.md#fault-model speaks only of the collector's disk, and the runbook does not cover this case.
- **Trigger:** the folders of one collector and of its etcd member, a follower, are put back from a 10 s old copy.
- **Expected:** `sojourn etcd` rejoins, as it does with an empty folder, or says what to do.
- **Got:** `panic: tocommit(254) is out of range [lastIndex(113)]`, at each of 30 starts in 30 s. The status lists no problem. The collector recovers and rows stay right.
  In one run, killing a second machine did not stop finality, so the member seems to get back in after an election.
- **Cause (read in the code):** `prepare_member` rejoins as a learner only if there is no `member/wal` (`src/etcd/membership.cpp:193`). The leader remembers a longer log for the member.

**Fix.** Before it starts etcd, `sojourn etcd` compares the end of its own log with what the leader has seen it acknowledge (`raft.status` in `/debug/vars`). If its log is
shorter, it moves the folder aside and joins as a learner. A leader that was elected since knows of no acknowledgement, and simply sends the rest.

**Test.** `test_a_member_whose_folder_was_put_back_rejoins_and_one_that_was_only_killed_keeps_its_seat`.
