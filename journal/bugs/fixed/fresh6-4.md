# fresh6-4: the delay alert of a path with under 100 samples died with its collector

State: fixed.

A model tester found it, on real processes. 27 of 80 samples are slow, and the collector that counted is killed before its scrape. No alert fired.

**Cause.** The recount took a slow p99 for 0.8 samples, and wants 3.

**Fix.** Such a path is read second by second, as for [fresh6-3](fresh6-3.md). A second counts the fewest slow samples that its minimum, median, mean, p99 and maximum allow.

**Left.** That is a lower bound. If all of a thin path's slow samples fall in one or two seconds, are under half of those seconds' samples and are not far over the limit, it can be under three.

**A try at that, undone.** The samples between the median and the p99 were taken to be spread evenly. That found the slow quarter, but raised the alert for one or two outliers too, and `Recount.ASecondShowsNoMoreSlowSamplesThanItMustHaveHad` failed.
A row's five figures do not tell the two apart. The store would have to count the samples over a limit, which is a new field of queries between collectors.

**Tests.** `test_the_recount_finds_the_slow_paths_that_the_counters_do`, `Recount.ASecondShowsNoMoreSlowSamplesThanItMustHaveHad`. What is left: `test_fresh6_4_the_recount_finds_a_thin_path_that_is_a_little_slow_in_one_second`.

**Since 0.6.0.** The alert asks only whether three samples were slow, so a sum now tells the recount its three highest, less the histogram's error. That needs no limit in the query, and no change to the store.
The test is now `Recount.ASumShowsWhetherThreeOfItsSamplesAreALittleSlow`, which makes its row from the samples, and tries 0 to 39 slow ones.
