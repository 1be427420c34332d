# hubs-14: with two hubs on one carrier, an outage was placed between the ends of the path

State: fixed.

A model tester found it, on real processes of 0.7.0. One outage was two incidents.

**Cause.** A leg that had reached several sites fell back to the path's destination.

**Fix.** `sites_of_step` gives all the sites to which a leg may lead. Other paths with the same trouble choose among them, and otherwise the summary names them all. That alone still gave two incidents, since through traffic went round after 10 s and the hub's own stayed down for 40. So an outage that begins with a leg's may outlast it.

**Test.** `test_an_outage_before_one_of_two_hubs_is_not_placed_at_the_paths_end`.
