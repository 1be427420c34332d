# doubled-tap-and-repeated-acks: A twin was folded into its sibling's copy, and timed from it

State: fixed.

A model tester's captures showed 316 µs for a true 71. The probe folded a frame with hop limit 64 into one with 63: see [rows-2](rows-2.md).

**Test.** `Laps.ATwinIsNotFoldedIntoItsSiblingsCopy`.
