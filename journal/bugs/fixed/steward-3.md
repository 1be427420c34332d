# steward-3: `verify` called a sound chain broken where seconds had expired amid the rows

State: fixed.

A model tester found it, on real processes, after a backup that came too late for some seconds. The message was that for tampering.

**Cause.** Only written-off heights could lie between two blocks.

**Fix.** If the source names an expiry, `verify` says which blocks it lacks, and to verify the rows on either side apart. It still exits 1, so the tester's script, which wants 0, still fails.

**Not taken.** Bridging the gap. No block vouches for an expiry, so a forged file could then join its own early blocks to a true head.

**Test.** `Auditing.BlocksThatExpiredAmidTheRowsAreNamedAndBridgeNothing`.
