# proofer-3: A hub's copy of a group makes a direct path wait for an idle standby

State: fixed.

Found by a model tester. No `wan` row turned final while the standby's probe was off. It came with [the receivers' ways](../../receivers-ways.md), and was never released.

**Cause.** The fix of [hubs-21](hubs-21.md) took the hub's copy for traffic towards the standby.

**Fix.** That rule now applies only where neither end receives a group that a third site receives too. Elsewhere it applies to unicast only. A group that stops is followed through the standby's own signs.

**Test.** Only the find's own script.
