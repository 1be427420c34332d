# disks-2: A new site's first seconds waited for input that had been deleted

State: fixed.

Found by a model tester. Six collectors measured two sites. After two more were added, 74 to 80 of 260 rows stayed provisional.

**Cause.** Three collectors had no lane, so they deleted all input after 3 s. The new lanes' first seconds read further back.

**Fix.** Every shard keeps, and copies, what a version that is applied now could read. `recover` and `apply` still go by the open seconds alone, since input that only a future version might read is no loss.

**Not chosen.** Putting a version off when it gives a shard a lane would have broken the promise that it is in force in 3 s.

**Cost.** A collector with no lane keeps batches' headers for as long as the others do.

**Test.** `Keeping.CollectorsWithNoLaneKeepWhatANewSitesFirstSecondsRead`, on six simulated collectors.

**Failed attempt.** The seeded simulation adds only sites with no probes, whose lanes carry nothing. A mode that did so on six collectors passed 9 of 9 seeds without the fix, so it was dropped.

The mode `growing` adds sites with real probes. Without the fix 4 of its first 12 seeds fail, and with it none.
