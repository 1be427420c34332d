# warden-1: After a restore, seconds that `retire` made final are judged again

State: fixed.

A model tester found it, and read the cause in the code.

- **Breaks** P5, P27, P283, P111, P145. **Takes** `retire` of both ends of a lane, and then the loss of etcd and the disks.
- **Shows:** back up; cut off two probes and retire them; lose the cluster, restore, `recover`; the probes return with their own folders.
  12 final rows change, and a follower gets those 12 twice. It holds if etcd survives. It is not B2: no spool was put back.
- **Cause:** `floor_of` (`recovery/floors.cpp:39`) takes the sent mark, on the premise that no second is final before its reports were sent. A retirement breaks that premise.
  `recovery/recovery.cpp` also clears the retirements that the backup does know of. Likely also: a probe taken out of the file, and the 6-hour wait.

**Fix.** The other probes witness retirements, from level 2. The directory lists the retired probes, each probe saves it as before, and its status returns the list while it has nowhere to report.
`recover` takes the newest list, the backup's included. A lane whose probes were all retired is lost up to the start of the reign. The 6-hour wait needs no witness: it follows from the highest sent mark.
Probes that return after `recover` get their floors 2 s later, so that those behind one link are heard together.

**Not chosen.**
- Raising a retired probe's floor to the start of the reign. That is simpler, but loses what all its other lanes spooled while the cluster was down. With one end retired and the other cut off, no row turned final.
- Closing every lane whose ends were both silent, which needs no witness. It loses hours of spool in every restore during an outage.
- A bit in the milestone's seal, which probes of 0.7.0 would carry. It says only that some probe was retired, and which one would be a guess again.

**Cost.** 4 bytes in each status. The rare lane loses what it spooled between the loss and `recover`, and that is named.

**What stays.** At level 1, or if both ends return over 2 s before any probe that heard of their retirement, their seconds are judged again. That is the fault model's "no probe that knows better is heard".

**Why the checks missed it.** The simulation's `restore` mode retires nobody.

**Tests.** `ForgottenRetirement.*`, `Aftermath.RetirementsThatEndedAfterTheBackupCostNoSpool` for the opposite case, `Aftermath.ALaneThatWasSilentForTheLongestWaitCountsAsLostUpToThere`, and `tests/finds/restores/retired_seconds_stay_final.py`.
