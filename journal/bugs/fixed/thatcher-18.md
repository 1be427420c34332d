# thatcher-18: `analyze` never lines up a hub's captures by the packets that pass through it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss on a carrier's leg, or a refusal with an untrue cause. 0.7.0 does the same.
- **Promise:** P1, P70. One ordinary fault; docs/analyze.md allows a capture's clock to step, or be off by hours.
- **Shows:** no capture has a clock source, and the hub has no traffic of its own. Its clock steps forward by 3 s. The first leg drops nothing, but has 105 lost and 644 unknown. If the clock is 5 s off instead, the hub's captures are refused, since they share "no packet". With some traffic of the hub's own, both are right.
- **Cause:** landmarks are taken only from packets that have one end at the capture's own site (src/analyze/survey.cpp), so the hub's captures have none and keep their own stamps.

**Test.** `tests/finds/clocks/hubs_captures_are_lined_up.py`, also with `--offset`.

**Fix.** A capture that its own site's packets do not place is placed by those in transit, each of which passed after it left and before it arrived.

**Left.** A hub that has some traffic of its own is placed by that alone, as before.

**Test in CI.** `tests/system/test_hubs_captures.py`, with offsets and steps of both signs, and with a hub's capture given first.
