# inconclusive-partner: `inconclusive` names a restarted probe's healthy partner

State: open.

A model developer's runs of `tests/finds/chaos/load.py --plan chaos` found it. Seed 47406 with six collectors had 4 such rows.

- **Promise:** P47. The counts are right.
- **Shows:** ops-red restarts on an empty folder. For a few seconds, rows of hub -> ops name both ops-red and ops-blue as `inconclusive`, though ops-blue was sound.
- **Likely cause:** the matcher's last guards doubt the far site's hand-offs as a whole, and name them all. This was read in the code and not traced, and no fix was tried.

**Test.** Only that script's check "P47 inconclusive names a healthy probe", which shows it by chance. There is no expected-to-fail test.
