# K45: `analyze` keeps the wrong stamps of an encrypted capture that is under a second off, with a warning

State: open.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** Two sites behind IPsec, one with free clocks up to 700 ms off: all 20 mixes have that site's rows in the wrong seconds, after the warning.

**Cause.** No packet is in both sites' captures, so nothing measures the offset.

**What we weighed, and did not build.**

- Aligning the captures' ends would mend every emulated case, since the emulator starts all at once. It would also move right stamps wherever two captures were started by hand, 700 ms apart.
- Refusing such a capture until its clock is declared would stop a use that the manual allows, and the rows are right whenever the stamps are.
- Matching packets by their sizes and spacing could place it, and is the fix left to try.

A forward step before the first shared packet was not tried.

**Test.** `k45-encrypted-and-700-ms-off` in `tests/known/test_clocks.py`.
