# fresh6-4: the delay alert of a path with under 100 samples dies with its collector

State: open.

A model tester found it, on real processes. 27 of 80 samples are slow, and the collector that counted is killed before its scrape. No alert fires.

**Cause,** by reading. The recount takes a slow p99 for 0.8 samples, and wants 3. No fix has been tried.

**Test.** `test_fresh6_4_the_recount_finds_a_thin_path_slow`.
