# B87: One direction of a WAN's numbered GRE hides its loss

State: fixed.

It is what was left of [wires-6](wires-6.md). The far tap sees the tunnel one way only, with the routers' talk in it, and took its gaps for a mirror's drops. All 20 losses were unknown.

**Fix.** In GRE that comes from another site's address, hellos and BGP are no sign of a mirror. Leaving them out of all GRE would make a local mirror of arrivals give false loss at each drop.

**Cost.** That false loss is now possible in one layout: a mirror of arrivals alone, in plain numbered GRE from another site's address, whose only local frames are routers' talk. Without such talk it always was.

**Test.** `test_one_direction_of_a_wans_numbered_gre_hides_no_loss`. B87's other half is in [added-collector](../added-collector.md).
