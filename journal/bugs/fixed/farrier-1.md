# farrier-1: `analyze` blames the wrong leg if only a hub's clocks are declared

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss on a carrier's leg, with no warning about the clocks. It is left of [thatcher-18](thatcher-18.md).
- **Promise:** P1, P103, P229.
- **Shows:** the hub's clocks are declared, and it has no traffic of its own. The ends have no clock source, and are 5 s ahead. The second leg drops a tenth. The first, which dropped nothing, has 225 lost, and the second has none. With some traffic of the hub's own, both are right.
- **Cause:** only captures that are adrift get their `passing` landmarks (src/analyze/placement.cpp), and `Chart::add` (src/analyze/alignment.cpp) passes over those in transit. So a declared hub places nothing. The chart is empty, and the first end stands for true time as if no clock were declared. With two hubs, the undeclared one now follows the ends, away from the declared one.

**Test.** `tests/finds/clocks/only_the_hub_is_declared.py`.

**Fix.** Declared captures that have only packets in transit place the others by those.

**Test in CI.** `tests/system/test_hubs_captures.py`.
