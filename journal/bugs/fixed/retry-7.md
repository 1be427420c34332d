# retry-7: In `analyze a b`, a firewall that raised the TTL turned one-way traffic round

State: fixed.

Found by a model tester. The fix of [K38](K38.md) caused it.

**Fix.** Declared clocks come first, and a TTL that differs by over 30 says nothing.

**Left.** With no clock declared, a TTL raised by less looks just like traffic the other way beside a clock that is off.

**Test.** `test_a_firewall_that_sets_hop_limits_anew_turns_no_traffic_round`.

**What is left is a limit.** `test_one_way_traffic_whose_ttl_is_raised_looks_like_traffic_the_other_way` builds both truths, and their files are equal.
