# core-1: A read error that passed in seconds deleted stored minutes

State: fixed.

A model tester found it, on real processes. Reads failed for 5 s while a reader asked, and every replica removed its pack.
[core-10](core-10.md) is the same for seconds.

**Cause.** A repair took any failed check for damage, and removed the file.

**Fix.** What cannot be read still counts as lacking at once, so that replicas mend it. But the file is only renamed, and is tried again
after 1 s and then less often, across restarts, until it reads or has been replaced. A page of which nothing reads no longer keeps a
collector from starting.

**Cost.** A damaged file that nobody can replace stays on the disk, outside the cap.

**Test.** `Faults.AFileThatFailsToReadForAWhileComesBackWithNoReplicaToAsk`.
