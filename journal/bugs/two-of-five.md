# Two collectors lost for good

**Problem.** A model tester killed two of five collectors and removed both. Neither command had returned after 90 s, and nothing was saved again, though every shard
had a whole copy. A shard moved only if all replicas that stayed were settled, and one of those was dead. Reading showed three more dead ends behind that one:

- A head that only the two held was never reported as lost, since the dead had not been asked for it.
- `recover` refused to go on without two collectors. If etcd had gone with them, no other order could be given either.
- `recover` took the dead collectors' last inventories for input that was still held.

| Option | Outcome |
|---|---|
| Move such shards unasked after 60 s | Rejected. Acknowledged batches may be on just those two disks, and a power cut in one room would become a loss. |
| Move them once both are leaving | Rejected. Two live collectors that are removed, and then fail together, would be written off without anyone having said so. |
| Record in the charter that a leaver was out of reach when it was removed | Taken. That is the administrator's word, and it outlasts restarts. Putting a newcomer in its place is then the same as starting it on an empty disk, which recovery already handles. |
| Have the removal write off lost results too | Rejected. A disk that turns up before `recover` still gives them back, so the leaver keeps its seat until then. |

Commands are run one after another, so the first removal must return while the second collector is still a member. It does after 10 s, and names the next step.

With `--without`, survivors that stayed up no longer vouch for the newest heads, since the two may have committed between them. The probes decide, as after two emptied disks.

**Result.** The tester's script ends in 18 s, with both commands and the probe done (one run). 10 s of that is the wait for a leaver that may only be restarting.

Reports that only the two held do not keep their seats. Rows wait for those until `recover`, which is why the runbook always ends with it.

Tests: `TwoLost`, `TwoLostOfThree`, `TwoLostOfFive`, `test_the_runbook_mends_the_loss_of_two_collectors`. The simulation has no such fault.
