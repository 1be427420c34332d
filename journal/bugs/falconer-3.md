# falconer-3: after a restore, the status has nothing unfinished while rows wait for probes that it has yet to hear

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, minor. The lag that alerts read comes from the same field.
- **Promise:** P114, P35. It takes a restore while both ends of a path are out of reach.
- **Shows:** 20 s after `recover`, `/paths` names seconds as `awaited`, but the status has no holdup, and `oldest_unfinished` is null. If other probes are heard, only that pair of sites is missing. After a plain restart it says `records are late`.
- **Cause:** `Overview::oldest_unfinished` (src/cluster/overview.cpp:254) and the holdups count only seconds for which some probe of the lane has known slots. A restored cluster has none for a probe with no floor.

**Test.** `tests/finds/falconer/falconer-3.py`.
