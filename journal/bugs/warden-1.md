# warden-1: After a restore, seconds that `retire` made final are judged again

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Breaks** P5, P27, P283, P111, P145. **Takes** `retire` of both ends of a lane, and then the loss of etcd and the disks.
- **Shows:** back up; cut off two probes and retire them; lose the cluster, restore, `recover`; the probes return with their own folders.
  12 final rows change, and a follower gets those 12 twice. It holds if etcd survives. It is not B2: no spool was put back.
- **Cause:** `floor_of` (`recovery/floors.cpp:39`) takes the sent mark, on the premise that no second is final before its reports were sent. A retirement breaks that premise.
  `recovery/recovery.cpp` also clears the retirements that the backup does know of. Likely also: a probe taken out of the file, and the 6-hour wait.

**Test.** `tests/finds/warden/warden-1.py`.
