# miller-16: an `apply` still turns copies into lost packets at a tap that has each frame three times

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** false loss and a double count; rare. No regression: it is [porter-11](porter-11.md) with one more copy.
- **Promise:** P1, P2, P57.
- **Shows:** `sent` is 15,027 of 15,016, and 5 are lost.
- **Cause:** `doubt_orphaned_copies` (src/match/fate/copies_across_changes.cpp) spares a record that has a copy of its own, as the second of three has.

**Test.** `tests/finds/miller/miller-16.py`.
