# cooper-2: If one probe was late at the backup, a restore hides final sums that the backup holds

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** lost data, and a report that changes.
- **Promise:** P151, P63, P35. It takes a late or dead probe at the last backup, and a restore by the runbook.
- **Shows:** an edge probe is cut off, and `wan` turns final without it. After the restore all 20 seconds are there, but are named as lost. Their sums are gone, and the `breached` report of 25% loss is `inconclusive`.
  Other sites suffer too: with one of ten sites cut off, 5 of the 36 paths between the other nine lost their sums. A probe can be late for 6 hours.
- **Cause:** `write_off_skipped` (src/cluster/recovery/write_off.cpp) puts each second that is open in any segment of any lane into the hole. A hole has only a shard and seconds,
  so `History::lost_seconds` takes every segment and lane of that shard.

**Fix.** From level 2, the block that writes a hole off also lists which lanes and segments were open in the seconds that the backup has. Answers name and leave out only those.
A missing `egress`, which a report reads only as a check, does not count against `wan`.

**Failed attempts.** One entry for each lane, with all its open segments and seconds, took `wan` too, since every segment is open in the last seconds. Legs that do not exist stay open with any other segment, so they are left out.

**Not chosen.** A list in the charter costs blocks nothing, but would not shrink when a newer backup turns up.

**A second fix.** With over 128 entries the hole was the whole shard's as before. That limit now holds only for the newest seconds before the backup, which in a large network are open in nearly every lane.
`Aftermath.EveryLaneThatWaitedAtTheBackupIsListedHoweverManyThereAre` tests that.

**Cost.** Every later block of that shard carries the list. At level 1 there is none, since 0.7.0 could not read such a block.

**Tests.** `Aftermath.AProbeThatWasLateAtTheBackupCostsOnlyTheSumsThatWaitedForIt`, `tests/finds/restores/probe_late_at_the_backup.py`.
