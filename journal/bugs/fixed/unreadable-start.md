# unreadable-start: a lone collector that started while its disk failed to read stayed stuck

State: fixed.

The simulation's `upkeep` mode found it, in 2 of its first 200 seeds. Once the disk read again, rows still waited or every report was refused, until the next restart.

**Cause.** Logs and segments that fail to read at a start are kept for the next one. That suits a bad sector, but here it was all of them.

**Fix.** A collector whose memory and charter both fail to read exits, and its supervisor tries again.

**Cost.** With lasting bad sectors in both files, the folder must be emptied. A lone collector that could not read only some file still needs a restart once it can.

**Test.** `Keeping.ACollectorDoesNotStartWhileItsWholeDiskFailsToRead`.
