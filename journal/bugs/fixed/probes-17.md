# probes-17: A clock that leapt ahead made the cap delete reports a minute old

State: fixed.

Found by a model tester. Stamps that were a day ahead for 2 s, with the spool over its cap, cost 89% of a backlog.

**Cause.** A file's age was the distance from its slots to the newest slot.

**Fix.** Its age is the sum over the later files, each counting for a minute at most. That needs no clock and survives a restart. Running time was considered, but a restart forgets it.

**Cost.** A spool over its cap may keep reports for longer than 6 hours: as long as they are in the newest 360 files, or 6 hours of batches.

**Test.** `SpoolTest.AClockThatLeapsAgesNoReport`. `TheCapDropsOnlyWhatIsOlderThanSixHours` made its seven hours mostly of gaps, and now makes them of batches, with the same limits.
