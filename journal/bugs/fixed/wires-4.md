# wires-4: A NAT of the source at the receiving site made one-way flows 100% lost

State: fixed.

Found by a model tester. The translated packets are local, so they were neither strangers nor outside traffic.

**Fix.** Probes count local frames by server, and the site's last stage weighs them like outside ones. They count only while the lane reaches that site, or a server's
local visitors would hide every long outage. They share `outside_answers`, under 16-bit tags, so that they cannot crowd out the ends that show a public NAT.

**Cost.** About 6 bytes a batch for each local server that a tap sees, within the same sixteenth of the budget. Local visitors hid too much loss at first ([lanes-3](lanes-3.md)).

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`, `test_a_servers_local_visitors_hide_no_outage`.
