# retry-17: WAN loss was lost again in `ingress` if a tunnel's pieces came last first

State: fixed.

Found by a model tester. Pieces that came before the first were not marked as a tunnel's ([rows-5](rows-5.md)).

**Fix.** They are given again, marked, once the first has come.

**Test.** `test_a_tunnels_packet_that_the_wan_tore_is_not_lost_again_in_ingress`.
