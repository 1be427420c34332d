# cooper-6: One damaged pack of minutes empties every summary and report whose period touches it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** intact results cannot be reported, and no command mends that.
- **Promise:** P151 ("with damage it restores the rest"), P147, and cluster.md#writing-off-what-is-lost: "a summary of a whole period gives the rest of it". It takes a restore from a backup with one flipped bit.
- **Shows:** the pack's seconds had expired. The other minutes are served one by one, but `step=all` has no row and the report no line. The omission gives no time, and says that the shard "copies from another collector".
  The status has no problem, and `recover` writes nothing off. So a month's report would lack all of that shard's paths.
- **Cause:** `write_off_holes` (src/cluster/recovery/write_off.cpp) writes off only blocks. A roll-up that nobody has stays in `History::lacking`, and a sum over lacking heights is left out.

**Fix.** Once every other collector has been asked for a roll-up in vain, answers name its time as lost, and a summary gives the rest. That needs no `recover`, and ends if the pack turns up.

**Cost.** The time that is named is that of the hours made from the pack, or of all expired seconds if there are none yet.

**A second fix.** The status did not mention it. It now does for a day, and again after a restart. No order can write a roll-up off, so a problem that stayed would keep an alert firing for good.

**Tests.** `Restore.ASummaryGivesWhatIsLeftBesideMinutesThatNobodyHas`, `tests/finds/disks/damaged_pack_of_minutes.py`.
