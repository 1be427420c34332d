# operator-16: An etcd member from before a rebuild is let in, with other contents than the rest

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** other broken promise, and once a hang, after a slip that the runbook warns of but nothing refuses. **Promise:** P146.
- **Trigger:** etcd is rebuilt while e3's machine is away. That machine boots with its old folder, and c3, whose nearest member it is, is restarted.
- **Got:** c3 reports `etcd was rolled back`, `recover` says that etcd has everything, and the problem stays. The others keep rows turning final, and no row was wrong.
  In 1 of 2 further runs, in which the first etcd had seen elections, no collector could use etcd at all and `recover` failed.
- **Cause:** no `--initial-cluster-token` is given (`src/etcd/membership.cpp:155`), so the new etcd has the old one's cluster and member ids, and two different logs meet.

**Fix.** The founders agree on a random token in the roll call, so etcd itself turns the old member away. A founder that comes late reads the token from a running
founder's command line, or else joins as a learner. At first it took the ids from the cluster, with `--initial-cluster-state=existing`. With five members that hung 2 foundings in 15, with two late ones listening and never answering. A member whose seat has another id, by the word of a majority, moves its folder aside and joins as a learner. It checks at its start, and every 5 s after.
The first roll call bound each member to the first token that it heard, and started afresh after a split. That left one of three founders behind in 2 of 59 foundings of five
members, so tokens now only ever give way to an earlier one.
With five, 3 of 87 foundings then left a member with a losing token, which its restart mends. Five now wait three rounds for earlier members, and 275 foundings of three or five then all succeeded.
**Cost.** A start can take 0.7 s longer for each member that does not answer, and each member sends etcd one empty transaction every 5 s.

**Tests.** `test_a_member_from_before_a_rebuild_gives_up_its_contents`, `test_two_of_five_founders_may_come_late_together`.
