# steward-2: after a restore, probes that had missed a subnet's move gave false loss

State: fixed.

A model tester found it, on real processes: 33 final rows with 9 of 16 lost, where 1 was. It came with [keeper-1](keeper-1.md)'s fix.

**Cause.** `recover` gave today's file the number after the backup's, which the lost cluster had given to another text. Batches of that version passed for batches of today's file.

**Fix.** The file takes the number of the newest lost version that a probe is heard to follow. Batches of the versions between vouch for no lane.

**Cost.** Their loss is unknown, even if those versions had the same addresses.

**Failed attempt.** Where no probe is heard, a number that none can have followed. That made the loss in every spool unknown, which `Restore.WhatWasSpooledUnderALaterFileIsJudgedByIt` forbids. A batch has no digest of its file's addresses to tell by.

**Tests.** `Restore.NoOtherLostVersionPassesForTheGivenFile`. What is left: `test_steward_2_no_lost_version_passes_for_the_given_file_though_no_probe_is_heard`.

**Since [reigns](../../reigns.md).** A batch is judged by the digests of its file, whatever its number. The test's lost version now has other addresses, since one with the same rightly vouches.
See `Restore.NoOtherLostVersionPassesForTheGivenFileThoughNoProbeIsHeard`.
