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

**Silence is not a new cluster.** At first an empty member that reached no other started as a founder. We thought that
this took a partition. It also happens whenever a whole cluster starts with one disk emptied, as on a second `up`: two
tests of that case showed the member never getting a new identity.

| Option | Verdict |
|---|---|
| A flag for founding | The command that restarts a member would differ from its first, and after losing all of etcd it would wait for ever |
| Wait some seconds for the others | Slows every founding, and is still wrong if they take longer |
| Empty members call each other on the peer port, and found only once most have said that they are empty | Taken |

`up` took 1.1, 1.6 and 2.0 s with the roll call, against 1.8, 2.8 and 0.9 s without, alternately on a busy machine. The
call was not authenticated until [K72](bugs/fixed/K72.md).

A member with no majority cannot tell who has run either: see [outside-facts-storage](outside-facts-storage.md).

**What it does not cover.** If most members lose their disks while the rest are down, they found a new etcd. The
collectors see the heads go backwards, and wait for `sojourn recover`.
