# operator-5: A late backup deleted rows that it already held

State: fixed.

A model tester found it, on real processes. A run that came after some seconds had expired in the cluster deleted the page that the run
before had ended in.

**Cause.** Word of expiry was widened to whole pages and books, and a page went if its first height had expired.

**Fix.** The taker marks only the heights that it lacks, and only the times that those can have had. Otherwise the rows would stay on disk
but be named as expired. Such a page is never sealed. On a collector it expires with the next pack, and in a backup never.

**Test.** `Faults.WordOfExpiryTakesNothingThatIsHeld`.
