# delays-6: legs cannot borrow a source from an edge

State: fixed.

A model tester found it, and read the cause in the code.

- Plain use. P72, P74.
- **Trigger:** a site's one source is on its edge, over a busy two-way hop of 45 µs, and the path passes a hub.
- **Expected:** under 200 µs, like its `wan` (98 µs). **Got:** all 38 rows of a leg have 10 ms, and a breach is `inconclusive`. The status says falsely that "no probe at north lends it one". In a replay, a queue on the leg gave an incident with no carrier.
- **Cause:** the legs' `Timing` (src/match/rows/timing.cpp:140) takes in only the probes on the steps, and never calls `add_witnesses_from_sites`.
- **Rule:** a leg uses every probe of its sites, as `wan` does.
- **Elsewhere (seen):** a hub whose source is on its edge.

**Test.** `tests/finds/clocks/legs_borrow_from_an_edge.py`.

**Fix.** A leg's `Timing` takes in the edges of its path's ends, and the hand-offs in use, if one of them has a source. Blue's bound fell from 10 ms to 54 µs.

**Cost.** Such legs wait for those edges, as their `wan` already did.

**At a hub.** Its edges lend their source too, and legs then wait for them. `test_a_hub_lends_its_edges_source_to_its_legs` tests that.
