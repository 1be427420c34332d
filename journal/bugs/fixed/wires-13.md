# wires-13: Somebody's ERSPAN within a site hid real loss at a plain tap

State: fixed.

Found by a model tester. A mirror of the WAN port passed the edge tap, so what a firewall dropped was delivered, and 3 ms read as 0.2.

**Cause.** A mirror within a site was always opened.

**Fix.** Where a mirror runs beside unmirrored packets, the probe looks for the same packets in both. A mirror of which over a third are seen twice only passes the tap, and its frames are left out.
Going by shares alone, as between sites, would blind a tap that has one carrier from a mirror and the other from a plain port.

**Cost.** Such a tap reads all its frames the slow way, and keeps a table of 512 KiB.

**Left.** The first few copies count. [lanes-2](lanes-2.md) and [lanes-12](lanes-12.md) mended the rest.

**Test.** `test_a_mirror_within_a_site_counts_only_if_it_feeds_the_tap`.

**End.** The first few copies are a limit. Until packets come twice, a mirror that feeds the tap gives the same frames, and leaving those out would be false loss: `test_a_mirrors_first_packets_may_feed_the_tap_or_only_pass_it`.
