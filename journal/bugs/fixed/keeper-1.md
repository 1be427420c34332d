# keeper-1: after a restore, the spool of a site that the backup lacks was thrown away, unnamed

State: fixed.

A model tester found it. A site was added after the last backup, and a report over the disaster was `met` with no row.

**Cause.** The restore lost that version of the network file, and the `apply` after `recover` counts only from then on.

**Fix.** `recover` takes the administrator's file along. If a probe follows a version that the collectors lack, it puts that file in force from the end of what is final, in the write that rebuilds etcd.
So it does if no probe is heard after a restore and the file is new to the cluster. With such a probe and no file it refuses.
Where that is too late, since the collectors have been at work or were given the old file, answers name the lane's time from the hole until the `apply`, if that comes within a day.

**Cost.** `recover` waits up to 10 s more for the new file's probes. It trusts that the file is the one that they followed.

**Rejected.** Dating the later `apply` back: the other sites' slices for that lane are deleted by then, and their batches would pass for empty. Taking the text from the probes: a probe could then give orders.

**Tests.** `Restore.WhatWasSpooledUnderALaterFileIsJudgedByIt`, `Restore.ASiteThatTheBackupLacksIsNamedAndFollowedAndNoOldDiskTakesItAway`.
