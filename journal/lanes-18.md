# lanes-18: A mirror in VXLAN or plain GRE that stopped read as loss

State: fixed.

Found by a model tester. The fix of [wires-1](wires-1.md) knew only ERSPAN and TZSP for feeds.

**Fix.** Nobody answers a mirror. Any tunnel counts as one if it comes to the live interface, and nothing ever goes back in it.

**Left.** In a file or stream, such a mirror is not known for one. One direction of a tunnel on the path looks the same.

**Test.** `BlindSpots.VxlanToTheHostIsAFeedUnlessAnythingGoesBackInIt`.
