# sifter-10: a refused sender's packets are lost once the probe restarts

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** medium: false loss after one ordinary fault. The manual admits that the probe forgets. 6e212035 fails too.
- **Promise:** P1, P199.
- **Shows:** a host excludes one sender, whose packets are `left_group`. After a restart of the edge's probe, 650 are final loss.
- **Cause:** `left-groups` keeps groups, but not the senders of `GroupMemory` (src/probe/seal/group_memory.cpp).

**Test.** `tests/finds/sifter/sifter-10.py`.
