# sifter-11: with two hubs on both carriers, a dead leg's loss is put on a healthy one

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: false loss and false delivery. It has grown: 6e212035 has 100 such losses.
- **Promise:** P1, P182, P184.
- **Shows:** the circuits have no names, and each hub passes its copy on by the other carrier. The leg from h to b drops 800. They are lost on the leg from a to g, and the dead leg has all delivered.
- **Cause:** g's sighting may follow a's or h's. `keep_if_simplest` (src/match/legs/copies.cpp) prefers the reading that passes no hub by, though the flow's other packets show the other.

**Test.** `tests/finds/hubs/two_hubs_on_both_carriers.py`.

**Fix.** Passing a hub by breaks a tie only for the last leg. Other ties are unknown.
