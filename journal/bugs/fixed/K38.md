# K38: `analyze` with no network file left out a flow that was wholly lost, and guessed the direction of one-way traffic

State: fixed.

Found in the project's own runs.

**Cause.** Only packets in both files placed a host. One-way traffic was placed by the sign of its delay, so a far clock 100 ms behind turned it round too, and its loss vanished.

**Fix.** A host that sends to the other side through one tap is behind that tap, unless answers reach it there. Without traffic both ways, falling TTLs give the direction.

**Left.** A receiver that got nothing may be on the internet, and with no router between the taps nothing gives the direction. Both take a network file.
The 5 refusals in 30,000 mixes were not looked into.

**Tests.** `test_two_bare_captures_show_a_sender_whose_packets_were_all_lost`, `test_one_way_traffic_runs_the_way_that_its_hop_limits_fall`.
