# B10: `recover` closes seconds whose batches survive

State: narrowed. The rest has no fix.

From the project's own list.

**What was closed needlessly** is now measured: [cooper-3](fixed/cooper-3.md) and [cooper-4](fixed/cooper-4.md). So are the sums that [cooper-2](fixed/cooper-2.md), [cooper-7](fixed/cooper-7.md) and [warden-10](fixed/warden-10.md) hid.

**What stays closed** may have been final. The same batches can give other rows, since gaps, retirements and reviews went with the cluster, and a follower would get them twice. That was tried in [K8](fixed/K8.md).

**Replays after the last backup** leave no witness: their probes have exited, and the restored disks are the same with and without them. The loss of every disk is outside the fault model.

**Tests.** `AfterTheNewestBlocks.AreLostButNotTheirInputNoSecondIsJudgedAgain`, `Recovery.SecondsThatWereFinalWithNoReceiptAreNotJudgedAgain`.
