# probes-4: A second of read errors turned spooled batches into `spool_lost`

State: fixed.

Found by a model tester. With the disk answering EIO for 1 s during a catch-up, 14.75 s of a 30 s backlog were declared lost.

**Cause.** `Spool::read_segment` skipped any record that failed to read, and did not tell an I/O error from a bad checksum. Files that failed to open got ten tries, which is 5 s.

**Fix.** `Error::is_damage` marks bytes that were read and are wrong. Anything else is tried again by file and by time (`Spool::read_patiently`): for a minute while the rest of the
disk reads and writes, and otherwise for 10 minutes, as for writes. After that the file is read through `Salvaged`, so a bad sector costs only its own batches. Unplaced files take the same way.

**Cost.** Rows over a file that is really dead wait a minute or ten, not 5 s.

**Tests.** `SpoolTest.ReadsThatFailForMinutesLoseNothing` and `AnUnreadableSectorCostsOnlyItsBatches`.
