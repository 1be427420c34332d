# lanes-2: A mirror that overlapped a plain port was left out whole, and its other flows were lost

State: fixed.

Found by a model tester. The fix of [wires-13](wires-13.md) caused it: it judged a mirror as a whole, and the tap vouched for what it threw away.

**Fix.** Overlapping feeds differ in whole flows. A flow that has not come unmirrored for 250 ms is taken from the mirror. If the mirror's copies are from another point (they come first, or with
another TTL), such a flow may as well be blocked between the two. It stays out, and the tap says `inconclusive`, with a warning.

**Wrong guess.** One vote on that point for both directions. A mirror of the WAN port leads on the way in and trails on the way out, and the votes cancelled.

**Cost.** A table of 3 MiB at such a tap. A flow that is blocked between a passing mirror and a lone tap makes that tap's loss unknown.

**Left.** Feeds that overlap from different points still give false loss at a site with partner taps, where the flow may have taken the partner, and in flows of under 8 packets or 250 ms.

**Test.** `test_flows_that_only_a_mirror_brings_beside_a_plain_port_are_not_lost`.
