# cellar-1: Removing a foreign file from the data folder restarts the collector and distrusts its disk

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Minor: no row lost.** P237. From 9ce02720.
- **Trigger:** a ballast file that was there at the start is removed.
- **Got:** a fresh start, in every run. With `--one-down` the margin is -1 or -2 and the status says "too few are left to go on", while rows turn final.
- **Cause (read):** `WatchedDisk` watches everything in `list("")`.

**Test.** `tests/finds/cellar/cellar-1.py`.
