# second-4: the seconds around a written-off hole never rolled up or expired

State: fixed.

A model tester found it, on real processes. Up to two pages a shard stayed for good after each disaster.

**Cause.** Only a page with all its heights was sealed, and only sealed pages were rolled up.

**Fix.** Such a page is rolled up in the pieces between write-offs, which all replicas cut alike, and then expires with the next pack. The lost heights stay named, and a piece that turns up later gets a roll-up of its own.

**Rejected.** A roll-up that claims the whole page would be short, unnamed, at a replica that later has the lost blocks.

**Left.** If only some of a page's written-off blocks turn up, that page is kept.

**Tests.** `WrittenOff.ThePageAroundItIsRolledUpAndExpires`, `TurnsUp.AndCountsOnce`.
