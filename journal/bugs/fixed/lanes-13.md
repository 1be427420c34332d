# lanes-13: An `ingress` outage of one-way ESP was unknown after its first seconds

State: fixed.

Found by a model tester. The rule for tunnels that end before the edge asked only the verdict's own window whether the tunnel ever passed it.

**Fix.** For a tunnel with no other direction it reads 8 s further back.

**Left.** A longer outage is still `inconclusive` after about 10 s. The input that a verdict may read is then that of a tunnel which ends there (`test_lanes_13_a_long_outage_of_one_way_esp_within_the_far_site_is_loss`).
A probe could remember the tunnel for longer, but one whose end is moved to the firewall would then be lost for as long.

**Tried, and undone.** A tunnel was taken to end behind the edge if its destination got other packets there, and the segment had no strangers. Of an outage of 25 s, 1,249 losses were found, against 649.
But it gave false loss ([fresh13-4](fresh13-4.md)).

**Test.** `test_an_outage_of_one_way_esp_within_the_far_site_is_loss`.
