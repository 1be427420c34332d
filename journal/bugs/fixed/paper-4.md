# paper-4: After a collector started, the recount raised the loss alert on a path within its limit

State: fixed.

A model tester found it. It came from [K56](K56.md)'s fix: one stray packet made the five minutes' sum shared, and it lost its carrier's threshold.

**Fix.** A sum is shared only if most of its minutes are, and then takes the laxer of the two thresholds. It costs one more query.

**Test.** `Recount.ASumThatCrossedAnotherCarrierKeepsItsOwnCarriersLaxerLimit`.
