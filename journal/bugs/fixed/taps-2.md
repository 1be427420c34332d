# taps-2: At a tap inside a VXLAN fabric, an outage of one-way traffic was unknown

State: fixed.

Found by a model tester. The fix of [lanes-18](lanes-18.md) took any unanswered tunnel within the site for a feed.

**Fix.** That part is undone. Only one that comes to the live interface counts.

**Test.** `BlindSpots.VxlanToTheHostIsAFeedUnlessAnythingGoesBackInIt`.
