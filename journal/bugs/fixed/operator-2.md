# operator-2: A disk from before a restore brought back its network file

State: fixed.

A model tester found it, on real processes. Every collector took the old disk's charter, whose version was higher than the restored
cluster's. Nothing turned final, and after `recover` a newer site was gone.

**Cause and fix.** See [operator-6](operator-6.md). The charter and the placements now go on from versions that no earlier disk has. A jump
in a placement makes a replica doubt its input, which is right for an old disk. A restored disk has had no placement, and takes the jump as
a first one.

**Test.** `Restore.ASiteThatTheBackupLacksIsNamedAndFollowedAndNoOldDiskTakesItAway`.
