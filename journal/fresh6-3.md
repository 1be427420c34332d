# fresh6-3: after one stray packet on another carrier, the delay alert dies with its collector

State: open.

A model tester found it, on real processes. A fifth of a path's packets are slow, one arrives on another carrier, and the collector that counted is killed before its scrape. No alert fires.

**Cause,** by reading. The recount takes a slow p99 for exactly 1% of the packets, and `by_way` counts the stray's minute as untroubled, which brings that under 1%. No fix has been tried.

**Test.** `test_fresh6_3_a_stray_packet_hides_no_delay_from_the_recount`.
