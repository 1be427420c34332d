# courier-7: when two etcd members' disks hang, the status blames the healthy third

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium: the runbook's remedy, an empty folder, is aimed at the only sound member.
- **Promise:** P237, P114. It goes beyond B144.
- **Shows:** the disks of e1 and e2 are frozen, and nothing turns final. The status and metrics show only e3 as out of service. They give 0 members to spare, which the runbook reads as "everything still works", though they also say that no collector reaches etcd.
- **Cause:** `MemberWatch::look` (src/etcd/member_watch.cpp) asks only for the member list with a leader. A member that hangs in a sync keeps its last idea of the leader and answers, while the healthy one says that it has none.

**Fix.** That of [B144](B144.md). With no majority, all three are named.

**Test.** The script courier-7.
