# thin-4: An outage in both directions was 72% unknown if its servers had local clients

State: fixed.

Found by a model tester. The fix of [taps-1](taps-1.md) caused it: missing answers proved nothing once the way back lost over half of its packets.

**Fix.** The answers that a NAT would have left are scaled by the share that the way back delivers. That is taken from the flows that get through at all, since flows that are cut off say nothing of the others.

**Test.** `test_local_clients_of_its_servers_hide_no_outage_of_most_flows_in_both_directions`.
