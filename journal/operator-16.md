# operator-16: An etcd member from before a rebuild is let in, with other contents than the rest

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** other broken promise, and once a hang, after a slip that the runbook warns of but nothing refuses. **Promise:** P146.
- **Trigger:** etcd is rebuilt while e3's machine is away. That machine boots with its old folder, and c3, whose nearest member it is, is restarted.
- **Got:** c3 reports `etcd was rolled back`, `recover` says that etcd has everything, and the problem stays. The others keep rows turning final, and no row was wrong.
  In 1 of 2 further runs, in which the first etcd had seen elections, no collector could use etcd at all and `recover` failed.
- **Cause:** no `--initial-cluster-token` is given (`src/etcd/membership.cpp:155`), so the new etcd has the old one's cluster and member ids, and two different logs meet.
- **Fix:** agree on a fresh token in the roll call.
