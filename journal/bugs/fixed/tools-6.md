# tools-6: One late backup marks all the older seconds in the folder as expired, though it holds them

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** wrong answer after a restore: rows are withheld with an untrue reason. **Promises:** P151, P149 ("nothing in a backup expires"), P63, P172.
- **Trigger:** a backup holds a page of seconds whole. One later run comes after the *next* page has expired in the cluster. Restore, and ask for the first page's time with `step=10`.
- **Expected:** 18 rolled-up rows, as from the same folder before that run.
- **Got:** 0 rows, and "seconds past their retention have expired", though all 180 rows of seconds are there. With real retention this is every second in the folder that is over a day old.
- **Cause:** `expiry_for` (`src/store/archive/upkeep/backfill.cpp:57`) sends the source's *whole* `expired.times` with the few heights, `Library::expire` merges them, and `Plan::note_gaps` doubts all those times.
  This is not operator-5's widening of *heights*, and stays if only that is mended.

**Fix.** With [operator-5](operator-5.md): word of expiry covers only the heights that are lacking, and only their times.

**Tests.** `Backup.KeepsWhatTheClusterHasExpiredThroughALateRunAndARereading`, `Faults.WordOfExpiryTakesNothingThatIsHeld`.
