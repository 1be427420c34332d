# lanes-2: A mirror that overlapped a plain port was left out whole, and its other flows were lost

State: fixed.

Found by a model tester. The fix of [wires-13](wires-13.md) caused it: it judged a mirror as a whole, and the tap vouched for what it threw away.

**Fix.** Overlapping feeds differ in whole flows. Such a flow may as well be blocked between the mirror's point and the tap, so it stays out, and the tap says `inconclusive`, with a warning.
Taking it from the mirror hid real loss ([taps-5](taps-5.md)).

**Wrong guess.** One vote on that point for both directions. A mirror of the WAN port leads on the way in and trails on the way out, and the votes cancelled.

**Cost.** A table of 3 MiB at such a tap. A flow that is blocked between the tap and a passing mirror with the same hop limits makes that tap's loss unknown.

**Mended later.** Feeds that overlap from different points gave false loss beside a partner tap, and in flows of under 8 packets. The batch now names each sampled packet of a flow that only the mirror has, and just those are `inconclusive`
(`test_feeds_that_overlap_from_two_points_give_no_loss_and_hide_none`). That takes about 6 bytes for each.

**Test.** `test_flows_that_only_a_mirror_brings_beside_a_plain_port_are_unknown`.
