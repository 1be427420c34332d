# sifter-7: a contradiction across a NAT, on a thin lane or of a minimum delay starts no dispute

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** medium. 6e212035 fails too.
- **Promise:** P7, P69, P78.
- **Shows:** the path from a to b is degraded throughout, but every row from a to c is off by a's whole error, within 12 µs.
- **Cause:** `Comparison` (src/match/notices/disputes.cpp) follows only packets that keep one key, needs three of them in one window, and knows no minimum delays.

**Test.** `tests/finds/sifter/sifter-7.py`.
