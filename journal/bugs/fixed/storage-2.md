# storage-2: One unreadable sector in a staged log kept a collector from starting

State: fixed.

A model tester found it, on real processes. Every start ended with `Input/output error`.

**Cause.** The log was scanned directly, and any error was fatal.

**Fix.** What can be read is taken. The collector raises the charter's version, as for any block that it may have lost. The log is not
removed, so the next start tries it again. Two more places took a failed read for a loss. A staged block was forgotten after one, and a log
was removed although a page had just been rewritten without some of its blocks.

**Cost.** A log with a lasting bad sector stays on the disk.

**Tests.** `Faults.AnUnreadableSectorInALogOfStagedBlocksCostsOnlyTimeAndIsTriedAgain`, `Faults.AStagedBlockOutlivesAFailedRead`,
`Faults.ALogIsNotRemovedWithBlocksThatTheirPageHasLost`.
