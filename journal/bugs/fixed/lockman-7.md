# lockman-7: with two collectors cut off from etcd, the third is said to be spare

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: an operator who trusts the status stops all finality.
- **Promise:** P237. One network fault. It is a variation of [courier-9](courier-9.md).
- **Shows:** c1 and c2 cannot reach etcd. Every collector gives 1 collector to spare, in the status and in `cluster_spare_collectors`, and all are ready. No alert fires. Once c3 is stopped, nothing turns final.
- **Cause:** `Overview::count_copies` (src/cluster/overview.cpp) and `MarginGauge::describe_shards` count only sound copies. They do not ask whether a replica that is left could commit. `SojournEtcdUnreachable` needs all collectors to have lost etcd, and `SojournEtcdMemberDown` leaves out those that have.

**Fix.** A shard must keep one sound replica that reaches etcd. Those that are short of that lower the margin, are named in the status, and raise `SojournShardsShortOfCopies`. Where no collector reaches etcd, the fault stays etcd's alone.

**Test.** `Margin.IsSpentOnceOnlyOneReplicaReachesEtcd`, and `tests/finds/cluster/two_collectors_cut_off_from_etcd.py`.
