# A served leg differs from the one that the saved batches give

State: fixed.

Found by a model tester's run of `simulate --mode routes`, seed 310000021. The two rows differed in the error bound of their variation: 613 and 562 µs.

**Cause.** A packet that a hub saw, and the source did not, was a witness of the clocks only if the ends' join had a group for it. A sighting beyond the window can make that group, so the answer depended on how many batches were held. Behind a NAT, two such packets had arrivals.

**Fix.** `Itinerary::survey` looks at such a packet either way. `survey_plain` had the same mistake.

**Test.** That seed, in `tests/system/test_hub_order.py`.

**Wrong guess.** That the window's end differed. Printing both verdicts' witnesses showed one window, with 321 and 325.
