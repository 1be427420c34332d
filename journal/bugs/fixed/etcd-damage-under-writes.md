# A damaged etcd member stayed while the cluster wrote

State: fixed.

A model tester found it by reading etcd's protocol. With members 40 ms apart and about 30 writes a second, a flipped bit went unnoticed for 45 s in 3 of 3 runs.

**Cause.** A member compared its keys with the others' only if their hashes first outvoted its own. We passed a revision to `maintenance/hash`, which takes none and hashes the database as it is. So under writes no two hashes agreed. The test of [disks-3](disks-3.md) ran on loopback, with few writes.

**Fix.** The keys alone decide, at one revision. That is now the highest that enough of the others have reached to be a majority. It was the member's own, and a flipped bit can raise that to one that nobody else will ever have. A member also asks itself by loopback, since behind a NAT it may not reach its own address.

| Not chosen | Why |
|---|---|
| `hashkv`, which takes a revision | The gateway of 3.4.23, Debian 12's etcd, does not serve it. |
| Equal hashes as a short cut | They are seldom equal in a cluster that works. |

**Cost.** Every 5 s each member reads all keys from itself, and from one other. It asks the rest only if those differ.

**Test.** `test_a_damaged_member_rejoins_while_the_cluster_writes` and `test_members_behind_nats_form_and_notice_damage`.
