# taps-8: With coarse stamps, a firewall that raises the TTL turned the traffic round

State: fixed.

A model tester found it in the fixes of [field-4](field-4.md) and [lanes-16](lanes-16.md): all traffic ran from b to a, and none of 169 losses was found.

**Cause.** Where stamps could not tell which tap was first, hop limits were believed before all else.

**Fix.** For hosts that talk both ways, the order of their packets comes first. One way, a limit that rises to 64 looks just like one that falls from it, so where limits and stamps disagree, the tap with more packets was first.

**Large captures** were thinned each by itself, so over 125,000 packets their counts were not compared. Both are now thinned alike: `test_losses_show_which_tap_was_first_in_large_captures_too`.

**A limit.** If limits and stamps disagree and nothing is lost, the limits decide. Both truths give the same files: `test_one_way_traffic_whose_ttl_is_raised_looks_like_traffic_the_other_way`.

**Test.** `test_a_declared_error_that_exceeds_the_delay_does_not_turn_one_way_traffic_round`.
