# fresh8-6: In a window of over an hour, strays still erased the other carrier's loss

State: fixed.

A model tester found it. Blue lost 600 packets in Red's window of 70 minutes, and its line was final and `met`.

**Cause.** [window-ways](window-ways.md) read at most 60 minutes again from their seconds. With more it read none, and did not say so.

**Fix.** The limit now goes by the size of the query: 180,000 minutes divided by the directions that a collector reads, or 3,600 for a watch, and at least 60. Past it, the answer names what it lacks, so the lines are `inconclusive`.

**Cost.** Such a report reads more seconds. The limit's time on a large network was not measured. Past it, every line that was read with those rows is `inconclusive`, and not only the paths that took both ways.

**Not tried.** No limit at all: a large network's report could run out of time and have no figures. Keeping those minutes' loss: it would count the loss of the window's own carrier.

**Tests.** `Exclusions.StraysInALongOneTakeNoLossOfTheOtherCarrier`, `Exclusions.SayWhenTheyTookWholeMinutesForLackOfTime`.
