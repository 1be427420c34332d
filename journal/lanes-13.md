# lanes-13: An `ingress` outage of one-way ESP was unknown after its first seconds

State: fixed.

Found by a model tester. The rule for tunnels that end before the edge asked only the verdict's own window whether the tunnel ever passed it.

**Fix.** For a tunnel with no other direction it reads 8 s further back.

**Longer outages.** They were still `inconclusive` after about 10 s. But a tunnel does not end before the edge if its destination gets other packets through it. That now counts, unless there are strangers:
a gateway may open ESP in its hosts' names. Of an outage of 25 s, 1,249 losses are found, against 649. In 36 captures of tunnels that end at a firewall, at 2 to 400 packets a second and at 1 in 1 and 1 in 16, none was lost.

**Left.** The outage is still `inconclusive` after about 10 s if the destination gets nothing else. The input that a verdict may read is then that of a tunnel which ends before the edge
(`test_lanes_13_a_long_outage_of_one_way_esp_to_a_gateway_that_gets_nothing_else_is_loss`). A probe could remember the tunnel for longer, but one whose end is moved to the firewall would then be lost for as long.

**Tests.** `test_an_outage_of_one_way_esp_within_the_far_site_is_loss`, `test_a_long_outage_of_one_way_esp_to_a_host_behind_the_edge_is_loss`, `test_one_way_esp_that_ends_before_the_edge_is_not_loss`.
