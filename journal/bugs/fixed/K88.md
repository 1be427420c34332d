# K88: The checker's excuses carried part of the gain

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

[checker-changes](../../checker-changes.md) lists them. Those that were wider than their second truths are narrowed or gone ([K89](K89.md)).
A neighbour's public NAT or moved subnet now makes `inconclusive` true only while a verdict can read it.

`inconclusive` may still name a healthy far tap whose site sends strangers. That has a second truth, in which the tap leaks:
`SecondTruth.ALastTapThatLeaksWithNoTelltalesLooksLikeLossBeforeItBesideStrays`. The losses stay owed.
