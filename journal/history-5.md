# history-5: a machine whose disk is put back has an etcd member that panics at every start

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** crash. **Promise:** P17 ("put back ... it catches up unasked"), with P16's etcd member on the same machine, as docs/deploying.md has it.
  docs/cluster.md#fault-model speaks only of the collector's disk, and the runbook does not cover this case.
- **Trigger:** the folders of one collector and of its etcd member, a follower, are put back from a 10 s old copy.
- **Expected:** `sojourn etcd` rejoins, as it does with an empty folder, or says what to do.
- **Got:** `panic: tocommit(254) is out of range [lastIndex(113)]`, at each of 30 starts in 30 s. The status lists no problem. The collector recovers and rows stay right.
  In one run, killing a second machine did not stop finality, so the member seems to get back in after an election.
- **Cause (read in the code):** `prepare_member` rejoins as a learner only if there is no `member/wal` (`src/etcd/membership.cpp:193`). The leader remembers a longer log for the member.
- **Fix:** on this exit, or when the running cluster knows of a longer log, set the folder aside and rejoin as a learner.
