# cooper-2: If one probe was late at the backup, a restore hides final sums that the backup holds

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** lost data, and a report that changes.
- **Promise:** P151, P63, P35. It takes a late or dead probe at the last backup, and a restore by the runbook.
- **Shows:** an edge probe is cut off, and `wan` turns final without it. After the restore all 20 seconds are there, but are named as lost. Their sums are gone, and the `breached` report of 25% loss is `inconclusive`.
  Other sites suffer too: with one of ten sites cut off, 5 of the 36 paths between the other nine lost their sums. A probe can be late for 6 hours.
- **Cause:** `write_off_skipped` (src/cluster/recovery/write_off.cpp) puts each second that is open in any segment of any lane into the hole. A hole has only a shard and seconds,
  so `History::lost_seconds` takes every segment and lane of that shard.

**Test.** `tests/finds/cooper/cooper-2.py`.
