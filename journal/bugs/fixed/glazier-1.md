# glazier-1: a leg's true rise in delay is no incident while the far tap is blind (REGRESSION, 2392dbfa)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a carrier's incident is missed. One ordinary fault.
- **Promise:** P130, P184.
- **Shows:** north -Red- hub -Blue- ops. One second of traffic goes direct on Red. A minute later Red's leg to the hub rises from 10 to 60 ms for 20 s, while the tap at ops is blind. The rows show it, but there is no `delay` incident. There is one without the direct second, and before the fix of [delays-5](delays-5.md).
- **Cause:** `drop_rises_of_short_cuts` (src/reports/incidents/incident_finder.cpp) takes a `wan` with no episode of delay for one that did not rise, also where it timed nothing. One short cut anywhere in the hours that are read puts the whole leg under that rule.

**Test.** `tests/finds/incidents/leg_slows_while_the_far_tap_is_blind.py`.

**Fix.** A leg's rise is dropped only where `wan` timed packets and did not rise. Its blind spells and outages now count as unable to tell.
