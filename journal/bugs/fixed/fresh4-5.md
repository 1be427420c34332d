# fresh4-5: in `analyze a.pcap b.pcap`, one connection's queue turned other flows round

State: fixed.

A model tester found it. It was a regression of [stepped-sides](stepped-sides.md)'s fix. Half of the packets ran the wrong way, and 16 of 113 losses were found.

**Cause.** The middle of a pair's round trip was taken for a sure limit on the clocks' offset. That holds only if its delays are equal both ways.

**Fix.** Only the leads themselves are limits. The 300 generated cases of stepped-sides were not run again; its tests pass.

**Test.** `test_one_pairs_queue_turns_no_other_hosts_round`.
