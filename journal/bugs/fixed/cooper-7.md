# cooper-7: Seconds that are written off take their intact minutes with them

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** lost data.
- **Promise:** P151 ("with damage it restores the rest"), P172. It takes a restore from a backup with one missing or damaged file.
- **Shows:** a pack of seconds is missing, and the pack of its minutes is whole on every disk. Those minutes are served until `recover` writes the seconds off, and never after.
  The status asks for that `recover`, and `backup` fails until then. One flipped bit likewise cost its minute.
- **Cause:** `write_off_holes` (src/cluster/recovery/write_off.cpp) goes by blocks alone, and `History::lost_seconds` (src/store/archive/history.cpp) does not ask whether a coarser tier holds those heights.

**Fix.** Lost blocks count only for the times that a query would read from them, as lacking ones do. New disks and backups also ask for their roll-ups, which they used to leave behind.

**Tests.** `Restore.MinutesOutliveTheWriteOffOfTheirSecondsAndAreCopiedToANewDisk`, `tests/finds/restores/written_off_seconds_keep_their_minutes.py`.
