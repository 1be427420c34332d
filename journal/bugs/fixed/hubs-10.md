# hubs-10: A prune is forgotten once its circuit is idle

State: fixed.

Found by a model tester. 3,703 of 4,006 packets were lost, on another carrier.

**Cause.** An idle circuit's tap was taken out of the route, and its signs with it.

**Fix.** Once a group has stopped, the signs of every usable hand-off are read.

**Test.** `test_a_prune_stands_once_its_circuit_is_idle`.

**Cost.** Those seconds wait for a standby's probe. Scattered loss does not.
