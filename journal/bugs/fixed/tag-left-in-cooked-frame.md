# tag-left-in-cooked-frame: A VLAN tag left in a cooked frame read as 100% loss

State: fixed.

Found by a model tester. A capture on `any` said IPv4, and the rest of a tag came first.

**Cause.** The frame was `malformed`, which leaves a tap healthy.

**Fix.** Such a tag is read. Any other frame whose IP version belies its type is searched for a lane's packet, and blinds the tap if it has one.
Blinding on every such frame was tried, but an existing test rightly wants plain garbage to cost nothing.

**Test.** `BlindSpots.ATagLeftInACookedFrameIsReadAndAnyOtherFalseTypeIsNamed`.
