# keeper-1: after a restore, the spool of a site that the backup lacks was thrown away, unnamed

State: fixed.

A model tester found it. A site was added after the last backup, and a report over the disaster was `met` with no row.

**Cause.** The restore lost that version of the network file, and the `apply` after `recover` counts only from then on.

**Fix.** Where a version that comes within a day of such a `recover` gives a lane its life, answers for that lane name the time from the hole until then.

**Test.** `Restore.ASiteThatTheBackupLacksIsNamedAndFollowedAndNoOldDiskTakesItAway`.
