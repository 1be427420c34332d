# B37: a hub whose clock is behind has no steps for an idle path's first packets

State: fixed.

A model found it by reading the code.

- **Cause:** `idleness_of` looked for the packets' departures only as far ahead as the hub's stated clock error. So the path seemed idle, and the hub's packets another site's.

**Fix.** It looks 3.5 s ahead, as it already did for a hub that has yet to report.

**Test.** `test_a_hub_whose_clock_is_off_has_the_steps_of_an_idle_paths_first_packets`.

**Cost.** A second in which only a hub sees a path's packets waits 3.5 s longer for its source.
