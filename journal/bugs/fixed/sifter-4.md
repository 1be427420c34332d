# sifter-4: a fault that cannot explain a contradiction acquits the wrong site

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. It takes two wrong sources. 6e212035 fails too.
- **Promise:** P7, P69, P78.
- **Shows:** a is 40 ms ahead of b, and b's edge is 1 ms off. Rows from a to c are 40 ms off within 12 µs. So they are if a fourth site accuses b of the opposite error.
- **Cause:** `Accusers` (src/match/notices/disputes.cpp) keeps neither the size nor the sign of an accusation.

**Test.** `tests/finds/clocks/smaller_fault_acquits_nobody.py`.

**Fix.** Another charge explains a lead only if it has the same sign, or within a site is as large.
