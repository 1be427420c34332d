# wires-12: Somebody's ERSPAN through a router blinded a probe on that router for good

State: fixed.

Found by a model tester. All that a router forwards is addressed to its interface, so the fix of [clients-8](clients-8.md) took every frame for the host's own.

**Fix.** The host's own packets are those to or from the address at which it is sent the mirror.

**Test.** `BlindSpots.ARouterThatForwardsAMirrorIsNotSentIt`.
