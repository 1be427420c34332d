# chaos-11: a carrier's outage was listed again for the watch that it carried

State: fixed.

A model tester found it, on real processes of 0.7.0. The second incident was in `end_to_end`.

**Cause.** Watches were grouped apart from whole paths. With a second carrier, `end_to_end` has no outage of the path to explain the watch's.

**Fix.** A watch's outage in `end_to_end` is left out if sure outages of its path cover all of it.

**Test.** `test_a_carriers_outage_is_not_listed_again_for_the_watch_that_it_carried`.

**Cost.** A watch that fails on the other carrier, wholly within such an outage, has no incident of its own. Its report still has the outage.
