# lockman-10: with identical packets, recent seconds of a leg are missing, and nothing is named

State: open.

A model tester found it.

- **Severity:** medium to low: a live answer gives traffic as none, in plain use. 0.7.0 has it too.
- **Promise:** P34, P108, P279. It is a variation of [chaos-4](chaos-4.md) and [courier-8](courier-8.md).
- **Shows:** a site with a `via` sends identical packets straight to another, ten a second. Nothing fails. About 70% of the answers for the last 8 s of `leg` have an empty `unavailable`, yet have no row for a second that ended 2 to 5 s before, and that later turns final with traffic. Its `wan` may be final already. With numbered packets no answer does.
- **Cause:** not traced. Such legs wait for the `wan` of later seconds (`legs_need` in src/match/legs/legs.cpp), so they settle some seconds after their own `wan`. Meanwhile `Worker::collect` (src/cluster/judging) has no draft with their rows, and does not name the lane.

**Test.** `tests/finds/lockman/lockman-10.py`.
