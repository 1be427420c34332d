# miller-16: an `apply` still turns copies into lost packets at a tap that has each frame three times

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss and a double count; rare. No regression: it is [porter-11](porter-11.md) with one more copy.
- **Promise:** P1, P2, P57.
- **Shows:** `sent` is 15,027 of 15,016, and 5 are lost.
- **Cause:** `doubt_orphaned_copies` (src/match/fate/copies_across_changes.cpp) spares a record that has a copy of its own, as the second of three has.

**Test.** `tests/finds/copies/apply_at_a_tap_that_triples.py`.

**Wrong guess.** Sparing only records with the tap's usual number of copies changed nothing. A probe states a lag only if it has each frame twice, so no span was in doubt at all.

**Fix.** At a change of settings, the tap's usual count and lag are read from its own packets in the window. A record within that lag, with fewer frames, is a repeat. This also covers a tap whose probe has stated no lag yet, for which porter-11 failed in 2 of 5 runs on a busy machine.

**Cost.** One pass over the window's records, only at such a change.
