# second-10: Once minutes had expired, one stray packet took an outage from its carrier again

State: fixed.

A model tester found it, after [desk-11](desk-11.md) was called fixed.

**Fix.** Where the minutes around an episode are gone, its hours are read. If those crossed another carrier, `unavailable` says that the carrier is not known. It costs one more query for each such hour.

**Test.** `Routes.TellAnOutagesCarrierByItsHourOnceItsMinutesHaveExpired`.
