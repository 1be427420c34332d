# taps-4: When a plain port stopped beside a mirror of the same point, the tap needed a restart

State: fixed.

Found by a model tester. It was the cost of [lanes-12](lanes-12.md), which took that for an outage between a passing mirror and the tap.

**Fix.** Such an outage keeps one direction from the tap, and the other from the mirror. So the mirror takes over once hosts that the plain port had go on both ways in it alone. Resets do not count, since a firewall sends them in a host's name.
The half second until then is `inconclusive`.

**No fix** for one-way traffic, where both give the same captures (`test_with_one_way_traffic_a_port_that_stops_and_an_outage_give_the_same_captures`). Nor does it take over beside a partner tap, to which the traffic may have moved. Both stay unknown, with a warning.

**Test.** `test_a_mirror_takes_over_from_a_plain_port_that_stops`, `test_it_does_not_in_an_outage_between_its_point_and_the_tap`.
