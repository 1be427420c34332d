# clients-10: Someone else's mirror across the WAN gave false loss and hid real loss

State: fixed.

Found by a model tester. ERSPAN from one site to an analyser at another doubled `sent` one way, with half lost, and delivered all 150 lost packets the other way.

**Cause.** Every tunnel was opened, so the copies counted as the packets.

**Fix.** ERSPAN or TZSP between two sites is measured as a flow of its own. Doing so always would blind a tap that is fed by such a mirror, which the random networks have. So it takes a tap that has seen a lane's packet in no tunnel.

That rule had faults of its own, and [rematch-2](rematch-2.md) and [rematch-3](rematch-3.md) replaced it.

**Test.** `BlindSpots.AMirrorFromOneSiteToAnotherIsAFlowOfItsOwnUnlessItFeedsTheTap`.
