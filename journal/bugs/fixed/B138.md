# B138: A hub drops packets just as their host moves there

State: fixed.

Between the last packet that crosses the hub and the host's first answer from it, a dropped packet and a delivered one give the same captures.
That was called a limit, and the transit's `sent` was off by those packets. But two truths justify a range, and no sure count.

**Fix.** They are `repeats` of the transit. Two guesses at the move's date went with that: whether other hosts' packets stop too, and whether over eight answers are missing.

**Test.** `Legs.TwoTruthsAPacketThatTheHubDropsJustBeforeItsHostMovesThereIsARepeatOfTheTransit`.
