# tools-11: `recover` did not see that it followed a restore

State: fixed.

A model tester found it, on real processes. With one older disk beside the restored ones, or a backup with no block, no hole was named and
heights were reused.

**Cause.** It guessed a restore from blocks that had no placement.

**Fix.** A restored disk is marked until its collector is up to date, and any one mark counts. A restored charter also keeps its version: at
version 1 it lost to the older disk's, and the backup's network file with it.

**Test.** `Restore.IsKnownForOneBesideAnOlderDiskAndWithNoProbeHeard`.
