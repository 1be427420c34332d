# core-9: a long outage of one probe, or of etcd, hung the cluster for good

State: fixed.

Found by a model tester. Long after the disks had filled, the outage ended, and every probe's spool went into the reserve until nothing could be saved.

**Cause.** That of [storage-3](storage-3.md), and one more. Finishing the oldest seconds freed too little too late: a segment held seconds of a fast catch-up, in any order, and was rewritten only after 40 s and when half of it was dead.
The rewrite then needed more room than was left.

**Tries,** each on the script's disks of 84 MiB:

| Change | Hub cut off | etcd cut off | All probes cut off |
|---|---|---|---|
| The last room goes to the start of every stretch of waiting input | Recovers | Hangs | Not run |
| Only to the oldest stretch, and rewrites do not wait 40 s | Recovers | Hangs | Hangs |
| And a segment is a sixteenth of the reserve, a rewrite is worth an eighth (a thirty-second once the disk is full), and the last room is larger | Recovers in 61 s | In 51 s | In 61 s |

**Cost.** More and smaller files on disks under 6 GiB, and more rewriting while a disk is nearly full. The reserve must still hold about 10 s of input. No large disk was tried.

**Tests.** `Keeping.DisksThatAnOutageOfEtcdFilledTakeEverySpoolInTurn`, `InputStoreTest.AFullDiskFreesWhatTheOldestSecondsLeaveAmongLaterInput`.
