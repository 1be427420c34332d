# B39: the next leg's outage is loss inside a hub whose way out is not tapped

State: partly fixed.

A model found it with the emulator.

- **Cause:** a missing packet was lost on the step after its last sighting, whether or not a tap could have seen that step end.

**Fix.** A transit has loss only if the packets or the network file show a tap on the hub's way out (`has_a_tapped_exit`). Otherwise it is `inconclusive`, and `wan` keeps the loss.

**Tests.** `test_a_hub_whose_way_out_is_untapped_is_not_blamed_for_the_next_leg`, and the opposite case after it.

**Cost.** A hub with one tap, whose carrier has another name than the far site's, has its own outage unknown after the first 3 s.

**No fix** for the rest. An untapped exit on the tapped carrier gives the captures of a hub that drops what it would have turned round (`test_group_truths.py`). A silent host that moved is B148. A hub with no reports leaves only the ends' captures, which are those of a direct path.
