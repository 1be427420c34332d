# B18: a hub's mirror puts a packet that the hub dropped on the next leg

State: false loss fixed. The mix still counts repeats too many ([B33](fixed/B33.md)).

A model found it with `scenarios/mix.py`, as `hub-twins-or-copies-242001871`.

- **Shows:** one packet is lost on the leg from a hub, and missing from its transit.
- **Cause:** the tap at the hub's way in shows each frame again with a lower hop limit. A packet that ends in the hub then looks as if it had turned round. `RoutedMirrors` knows such taps only where both sides have one.

**Fix.** Where a tap makes copies and its packets leave by another, two frames there are no proof of a going. The packet is unknown in the transit, and a repeat on the leg (`may_end_with_a_taps_copy`).

**Test.** `test_a_mirrors_copy_puts_no_loss_on_the_leg_after_a_hub`.

**Failed attempt.** Without the other tap as a condition, a hub that turns runs of identical packets round lost its next leg's outage (`hub-runs-of-a-blind-source-211000351`).
