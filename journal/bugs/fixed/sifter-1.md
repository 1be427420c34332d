# sifter-1: copies between two hubs put perfect clocks in dispute

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. It is a regression: 6e212035 passes.
- **Promise:** P71, P78.
- **Shows:** hub h sends each packet to hub g on two carriers, and g passes the first on. Two of g's probes are accused, and the bound of g's own path grows from 12 µs to 10 ms.
- **Cause:** `stops_of` (src/match/notices/disputes.cpp) looks for copies only at the path's ends. So the slower copy's arrival counts as a stop before the hub's exit.

**Test.** `tests/finds/clocks/copies_between_hubs_start_no_dispute.py`.

**Fix.** A packet that any hub saw more than twice has copies, so none of its hubs' sightings is taken to precede another.
