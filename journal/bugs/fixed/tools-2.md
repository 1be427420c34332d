# tools-2: `backup --reread` destroys 255 good blocks for one flipped bit

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** lost data: the backup was the only copy. **Promises:** P149 (`--reread` mends it; "nothing in a backup expires"), P151. (A lead of operator-5.)
- **Trigger:** one bit flips in a pack of seconds that the cluster has since expired, which is true of nearly all of a backup older than a day. Run `backup --reread`.
- **Expected:** the one block is named as gone, and the rest stays.
- **Got:** exit 0. The unmended folder restores 252 of 254 rows, and the "mended" one 2.
- **Cause:** as operator-5: the damaged height is lacking, the source widens its word of expiry to the page (`src/store/archive/upkeep/backfill.cpp:55`), and `Library::expire` removes the page.
  A fix of operator-5 that only spares the newest page would miss this.

**Fix.** With [operator-5](operator-5.md): word of expiry covers only the heights that are lacking, and only their times.

**Tests.** `Backup.KeepsWhatTheClusterHasExpiredThroughALateRunAndARereading`, `Faults.WordOfExpiryTakesNothingThatIsHeld`.
