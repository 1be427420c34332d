# rows-5: Fragments inside a fragmented tunnel: WAN loss was reported as delivered, and then as lost in `ingress`

State: fixed.

Found by a model tester. With 4,000-byte UDP through GRE that fragments its own packets, rows said lost 102 in `end_to_end`, 36 in `wan` and 85 in `ingress`. Only the WAN lost any.

**Cause.** Only the outer datagram was followed, so the inner one passed for whole. And what the tunnel's end dropped of a torn packet was lost a second time.

**Fix.** `FragmentFinder` gives a tunnel's pieces as the inner bytes that they carry, and marks its cuts in their low bits. In `ingress`, a missing datagram that entered with such a cut is `inconclusive`.
So is one whose pieces another hand-off may have seen, since only the first piece names the inner datagram. The script now gives 139, 139 and 0.

**Failed attempt.** Excusing every datagram that entered `ingress` torn hid real loss there, in 7 of 400 mixes.

**Cost.** A table look-up for each fragment, and up to 32,768 entries.

**Tests.** `test_fragments_within_a_fragmented_tunnel_are_lost_only_where_they_vanish` and the two after it.
