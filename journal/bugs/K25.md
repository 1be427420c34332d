# K25: A copy that trails by many seconds counts twice in ingress

State: fixed up to 14 s, and a limit beyond.

The project's own runs found it ([copies](../copies.md)). It is two cases.

**Over 14 s: no fix.** A retransmission that the first tap misses gives the same captures, as in [K24](K24.md), and is then a packet of its own in `ingress`. An unknown packet counts in `sent` too, so no row is right for both.
Within 14 s we take the copy, and beyond it the retransmission, since no network holds a packet for so long. `test_a_copy_that_trails_by_20_s_is_a_retransmission_that_the_first_tap_misses` builds both.

**From 2 to 14 s, on a busy lane with no other copies: open.** Nothing at the far site prompts the verdict to read back.

**Tried.** We let every `ingress` verdict ask the source's hand-offs, and read back for any arrival that they lack. That mends it, and the matcher's and the simulation's tests pass.
One run each of `matcher_bench live` took 5.3 and 5.5 CPU seconds. We left it out for its cost: it passes over every record, and no `ingress` row would be final while its source's probes are out of reach,
for up to 6 hours if one is dead. The gain is one packet in a row.

**Not built.** The far probe often still knows that the digest passed before, and could mark the record. That takes a new field, and only marked records would need the source.

**Test.** `test_k25_a_lone_copy_that_trails_by_5_s_on_a_busy_lane_counts_once`.

**End.** A probe marks a record whose bytes it saw a loss wait ago or more, and only such a mark at the hand-off or the edge makes `ingress` ask the source.
The test is `test_a_lone_copy_that_trails_by_seconds_on_a_busy_lane_counts_once`.

A copy can pass neither of its packet's probes, and then nothing marks it. So a site with several hand-offs now takes the option tried above, at its price: its `ingress` rows wait for the source's
hand-offs, as those of its thin lanes already did. The edge's mark and the test for a thin lane went. With 256 strangers or more in a second, as behind a NAT, reading back still takes a mark or a pair of copies.
