# slow-folder: a probe's folder that was made under a slow clock may vouch for time before it existed

State: fixed.

A model tester read it in the code, and a unit test then showed it: seconds that had been final were streamed again as blind rows, and not named. Beside one stale disk, `recover` saw no loss at all.

It takes the loss of the disks and of etcd, and new probe folders whose first run had a slow clock, was never heard, and was followed by a run with the right time.

**Cause.** `recover` dated the folder by that first run, so the pause after it seemed to lie within the folder's life.

**Fix.** A folder that has no milestone, and had runs that nobody heard, is no witness of time before its first run that was heard. Its pauses in that time are closed and named on its site's lanes. `recover` waits for them to be delivered, within its 10 s.

**Rejected.** Closing all time before that run. A probe that was installed and restarted during the disaster would lose its spool.

**Cost.** A real pause of such a folder is named as lost too, with what other probes spooled for those lanes meanwhile.

**Left.** The batches of the slow run itself count at the time that its clock gave them. A pause that is still behind a backlog after the wait is not seen.

**Test.** `RestoredDisk.NewFoldersThatWereMadeUnderASlowClockVouchForNoPause`.

**Since [reigns](../../reigns.md).** Folders are no longer dated. All that a new folder has from before its present run lies below its floor, the slow run's batches too.
See `RestoredDisk.NewFoldersThatAreHeardOnlyLaterGiveTheHoleNoRowByGapOrByBatch`.
