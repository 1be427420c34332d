# miller-4: a cut of one second is mostly unknown where hellos are 350 ms apart

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a hidden outage. A regression from the fix of [capture-3](capture-3.md).
- **Promise:** P42. One ordinary fault.
- **Shows:** 72 of 204 losses are found, and the rest are `inconclusive`. Before the fix all were found. A cut of 3 s is still found.
- **Cause:** `dark_slots` (src/match/fate/loss/pauses.cpp) takes any empty batch between two busy seconds for a dark mirror, though no hello of the tap is missing.

**Test.** `tests/finds/capture/brief_cut_with_slow_hellos.py`.

**Fix.** An empty batch between slow hellos no longer passes for a dark mirror.
