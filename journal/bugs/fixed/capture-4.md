# capture-4: A spool that was briefly full stayed stuck

State: fixed.

Found by a model tester. With 1 MiB of room and a cut of 15 s, 601 of 673 seconds ended as `spool_lost`.

**Cause.** All that waited in memory was written at once. Once that was more than the room, it only grew.

**Fix.** If the whole fails, the oldest 1, 2, 4 and more reports are written, each time with a ledger that ends where they do. Unplaced reports are too. The 10 minutes of patience start again whenever a batch is saved.

**Found on the way.** The further writes changed the dice of `ProbeFaultTest`, and seed 10 then sent two batches for one slot. A power cut had brought back unplaced files that were already placed. They are now emptied durably before they are removed.

**What stays.** On a disk that is full of unplaced files, the oldest is still removed to make room for its own reports. A crash before they are written again loses them, as a gap.

**Tests.** `SpoolTest.WorksOffMoreThanItsDiskCanHoldAtOnce`, `SpoolTest.ARestartCarriesOnFromWhatFitted`.
