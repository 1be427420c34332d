# lockman-9: under thinning, a hub's way in gets a leg of its own, and a sound carrier is never `met`

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a wrong report, in plain use under `auto` and under overload. 0.7.0 has it too.
- **Promise:** P126, P176, P184, P246.
- **Shows:** north reaches ops on Red to a hub, and on Blue from there. Nothing is lost. Once the flows are thinned, every second has an empty `leg` row from the hub's way in, and an empty `transit` row from its way out. If ops also has a hand-off on Red, Red's report gets a line for that leg, with no samples, and its total is `inconclusive` at 100% coverage. At a fixed 1 in 4 it is `met`. The metrics count that leg's seconds as unknown.
- **Cause:** `PassingCounts::has_unsampled_ways` (src/match/legs/counts.cpp) compares each probe's hops with those of `before_the_router(node)`, which holds the node itself, so `hops_[entrance] >= hops_[node]` is true at a hub that routes. `entrances_in_use` then gives all of its probes a row in both segments.

**Test.** `tests/finds/sampling/thinned_legs_at_a_hub.py`.

**Fix.** An entrance's hops are compared with those of the exits that it feeds.

**Why the checks missed it.** They asked that no row with packets be missing, and not that no empty one be added.
