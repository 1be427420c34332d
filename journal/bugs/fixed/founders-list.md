# founders-list: a late founder of etcd whose list of members had changed never got in

State: fixed.

A model tester read it in the code, and real members reproduced it.

**Cause.** It took the token from the others, but the members from its own list. etcd derives the cluster's id from both.

**Fix.** It works that id out first. If it is not the running cluster's, it takes its seat and the list from that cluster.

**Test.** `test_a_late_founder_joins_though_its_list_of_members_has_changed`.
