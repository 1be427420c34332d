# porter-9: a flow whose first 64 bytes never change is mostly unknown across a declared NAT

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P202. It is one watched host behind a 1:1 NAT, which is none of the cases in docs/nat.md (B88).
- **Shows:** 214 of 269 are `packets_rewritten` with no loss (135 live). With no NAT all are delivered and timed.

**Cause.** The test that spares most lanes the search for pairs asked whether a far stage had lately *begun* a group. A stream of identical strangers stays in its first group, so after a few seconds nothing was paired. The answer also depended on what was joined earlier.

**Fix.** Adding to such a group counts as beginning it.

**Cost.** None.

**Test.** `tests/finds/nat/first_bytes_never_change.py`.

**Wrong guess.** The NAT changes the packets' checks, but those are then simply not used.
