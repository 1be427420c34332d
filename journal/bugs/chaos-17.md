# chaos-17: `inconclusive` names a restarted probe's healthy partner

State: open.

A model developer's runs of `tests/finds/chaos/load.py --plan chaos` found it. Seed 47406 with six collectors had 4 such rows.

- **Promise:** P47. The checker found no wrong count.
- **Shows:** ops-red restarts on an empty folder just as Red fails. For four seconds, rows of hub -> ops name both ops-red and ops-blue as `inconclusive`, though ops-blue was sound.
- **Likely cause:** the matcher's last guards doubt the far site's hand-offs as a whole, and name them all. This was read in the code and not traced, and no fix was tried.

**Test.** `tests/finds/chaos/chaos-17.py`. Sixteen like cases in `analyze`, with a capture that begins late, did not show it.
