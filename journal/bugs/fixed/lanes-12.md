# lanes-12: Somebody's ERSPAN within a site turned an outage there into deliveries

State: fixed.

Found by a model tester. It was left of [wires-13](wires-13.md): after 1,020 packets that came only mirrored, the mirror passed for a feed.

**Fix.** A mirror that has added nothing for 512 packets is left out for the rest of the run, and has no say in what feeds the tap. If its packets stop coming unmirrored, the tap says `inconclusive`, with a warning.

**Cost.** Such an outage is unknown, not lost: a plain port that fails beside a second feed gives the same frames. After rewiring from the port to that mirror, the probe needs a restart.

**Test.** `test_a_mirror_that_passes_the_edge_delivers_nothing_in_an_outage_before_it`.
