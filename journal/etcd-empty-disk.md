# An etcd member with an empty disk

**Problem.** `cluster.json` promises that emptying any `data_dir` is the same as fitting a new disk, and that `command`
starts the process again. For a bare etcd command line that is false. A member restarted under its old identity with
no data has forgotten its votes and its acknowledged writes, so Raft's guarantee does not cover it.

| Option | Verdict |
|---|---|
| Bare etcd, and a runbook of `etcdctl member remove`, `add --learner`, `promote` with edited flags | Four steps under stress, and the restart command differs from the first start |
| Collectors repair etcd's membership | They cannot start the new process, and it gives every collector a way to shrink the quorum |
| `sojourn etcd`, which looks at the disk, settles membership and then becomes etcd | One command for founding, joining and replacing |

We took the third. The process `exec`s etcd, so its pid can be killed or paused as etcd's own, and a short-lived child
promotes the learner.

**Measured once, on loopback.** A member was killed, emptied and started again 3 s into a new cluster's life. It was
running as a learner 4.0 s later; we put that down to etcd refusing changes until its members have been connected for
5 s. A second member was killed 9 s after the restart and writes still succeeded, which shows that it had its vote.

**What it does not cover.** An empty member that can reach no other member cannot tell a new cluster from a partition,
and starts as a founder. The collectors' check for a head that has gone backwards is the defence there.
