# hubs-24: Scattered loss of copies through two hubs blames a healthy tap

State: fixed.

Found by a model tester. All 100 drops were `tap_missed_packets`.

**Cause.** The two departures were merged, so the surviving copy seemed to skip a site.

**Fix.** Copies on circuits that cannot meet are followed one by one.

**Test.** `test_copies_through_two_hubs_each_have_their_own_loss`.
