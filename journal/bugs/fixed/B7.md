# B7: Collectors' clocks that were over 10 minutes ahead closed time that was yet to come

State: fixed.

From the project's own list, as the limit of [K11](../K11.md). Once all probes of two sites were retired or stopped, their next runs' seconds got no rows.

**Cause.** Batches that looked over 10 minutes old were taken for a replay, whose time is closed up to the collectors' present.

**Fix.** A run's number is the time of its start by the probe's own clock. Batches that lie between that and the run's age are live, whatever the collectors' clocks say.

**A wrong guess.** We had thought that the status needed a new field. The test of two truths had hidden the difference, by numbering its runs from 1.

**No fix.** If the probe's system clock is as far ahead as the collectors', and only its stamps are right, it takes them for old itself. `TwoTruths.BatchesThatLookOldAreAReplayOrTheCollectorsClocksAreFarAhead` has clocks that do not bear the batches out.

**Cost.** None found.

**Test.** `FastClock.ClosesNoTimeThatIsYetToComeHoweverFarItIsAhead`.
