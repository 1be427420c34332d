# porter-9: a flow whose first 64 bytes never change is mostly unknown across a declared NAT

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P202. It is one watched host behind a 1:1 NAT, which is none of the cases in docs/nat.md (B88).
- **Shows:** 214 of 269 are `packets_rewritten` with no loss (135 live). With no NAT all are delivered and timed.
- **Cause:** not traced.

**Test.** `tests/finds/porter/porter-9.py`.
