# repeated-incidents: Carrier-wide loss on thin paths is listed as several incidents

State: open.

Found by the project's own runs. `incidents_bench 25 12 10 0.004` has 12 sites, paths of 10 samples a second and 0.4% steady loss. Three bursts of 4 to 7.5% loss, each 5 to 8 s long, are listed 7 times too often. One cause is promised to give one incident. No incident is invented.

**Likely cause.** Only some paths lose enough samples to stand out, too few to pass for the whole carrier. They are then grouped by the sites that they share. This is read from the list, and was not traced.

**Tried.** Nothing, for lack of time. A looser grouping could join separate faults, so it needs scoring on many days. It has been shown on made-up rows only, and not on a cluster.

**Test.** `test_repeated_incidents_loss_on_a_carriers_thin_paths_is_listed_once`, expected to fail. It needs `incidents_bench`, which `make everything` builds.
