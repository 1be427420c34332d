# B87: One direction of a WAN's numbered GRE hides its loss

State: open.

It is what is left of [wires-6](wires-6.md). The far tap sees the tunnel one way only, with the routers' talk in it, and takes its gaps for a mirror's drops. All 20 losses are unknown.

**Not built.** Leaving the routers' talk out of that test would make a mirror of arrivals give false loss at each drop.

**Test.** `test_b87_*` in `tests/known/test_overruled_signs.py`. B87's other half is in [added-collector](added-collector.md). It was found by reading, and has no test.
