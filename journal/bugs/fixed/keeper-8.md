# keeper-8: a subnet that moved during the upgrade was false loss in the old probes' spools

State: fixed.

A model tester found it, on real processes. The collectors were upgraded, a subnet was moved with `apply`, and the probes of 0.5.0 spooled on under the old addresses. All 300 packets to it were final and lost.

**Cause.** A batch of 0.5.0 names no version of the network file and has no digest of it, so it was trusted under any ([own-file](own-file.md)).

**Fix.** Such a probe cannot talk to an upgraded collector. The charter therefore keeps the last version from before the upgrade, and those batches count as made under it. [ledger-4](ledger-4.md)'s rule does the rest.

**Rejected.** Doubting every old batch after any change of addresses needs no new field, but would hide real loss in each upgrade's spools.

**Cost.** The charter is at format 3. A probe that had missed an `apply` while the collectors still ran 0.5.0 is trusted as that release trusted it.

**Test.** `MovedSubnet.NorInSpoolsThatWereMadeDuringAnUpgrade`.
