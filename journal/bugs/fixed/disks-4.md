# disks-4: A collector did not notice that its folder was emptied

State: fixed.

Found by a model tester. Emptying three running collectors in turn, each after the status was clear, left 88 of 2,024 final rows.

**Cause.** What a collector vouches for rests on what it read at its start.

**Fix.** `WatchedDisk` keeps the names of the files that should be there, and checks 512 a second. If one is gone, the collector marks its disk as not intact and starts afresh in the same process, which is the tested way to catch up.

**Not chosen.** Watching only `memory` would miss the removal of `results/`, and the rest of a long `rm` after the fresh start.

**Cost.** Up to 512 opens a second. Connections to the collector break at the fresh start.

**Tests.** `test_files_that_are_removed_under_each_running_collector_in_turn_cost_no_row`, `WatchedDisk.*`. Earlier tests emptied only stopped collectors.
