# fresh6-3: after one stray packet on another carrier, the delay alert died with its collector

State: fixed.

A model tester found it, on real processes. A fifth of a path's packets are slow, one arrives on another carrier, and the collector that counted is killed before its scrape. No alert fired.

**Cause.** The recount took a slow p99 for exactly 1% of the packets, and counted the stray's minute as untroubled, which brought that under 1%.

**Fix.** A path whose sums leave it in doubt is read second by second. Each way that its seconds took then gets a sum of just those seconds, as in the counters, and so a percentile of its own.

**Rejected.** Counting from the sum's histogram is exact, but changes what collectors say to each other, so they could not be upgraded one at a time.

**Cost.** For each such path, one query and another for each way, for at most 10 s in each reading. The likeliest paths come first. A watch with over 10,000 rows on one path in the five minutes goes by its sums alone.

**Test.** `test_the_recount_finds_the_slow_paths_that_the_counters_do`. It replaces an expected failure that gave the recount only minutes' percentiles, which cannot tell.
