# cellar-1: Removing a foreign file from the data folder restarts the collector and distrusts its disk

State: fixed.

A model tester found it, and read the cause in the code.

- **Minor: no row lost.** P237. From 9ce02720.
- **Trigger:** a ballast file that was there at the start is removed.
- **Got:** a fresh start, in every run. With `--one-down` the margin is -1 or -2 and the status says "too few are left to go on", while rows turn final.
- **Cause (read):** `WatchedDisk` watches everything in `list("")`.

**Fix.** It watches only the files that a collector vouches by: input, results, the ledger, the charter and its memory.

**Tests.** `WatchedDisk.DoesNotMissAFileThatIsSomeoneElses`, `tests/finds/disks/foreign_file_is_removed.py`.
