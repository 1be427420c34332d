# warden-10: Rows that come back from a newer backup are never rolled up, and are still called lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Breaks** P286, P63. **Takes** the runbook's "a newer backup turns up".
- **Shows:** every collector serves all 10 seconds again, but `step=10` gives no row and says `lost`, also after another `recover`. In a longer run so did `step=60`, after the seconds had expired.
- **Cause:** `History::lost_seconds` (`src/store/archive/history.cpp`) names all of a write-off's seconds while any of its heights is gone. After a restore's skip, some always are.

**Fix.** The archive already recorded what stays lost once all of a write-off's blocks are back. It now does so once its first blocks are back, at the height where they end.
That height also cuts their last page for rolling up. 0.7.0 reads such an entry, and goes on naming the whole hole.

**A second fix.** A shard with no lane went on naming the whole hole to a query for all paths, since a lost network file may have had lanes there. It now does so only where a file is known to be lost or forgotten, or a probe that could tell is yet to be heard.
`Aftermath.ANewerBackupGivesBackWholeSumsOfALaneThatWasHeardAfterRecover` tests that.

**Tests.** `Aftermath.RowsOfANewerBackupAreRolledUpAndOnlyTheRestStaysLost`, `tests/finds/restores/rows_of_a_newer_backup.py`. The older tests brought back whole write-offs only.
