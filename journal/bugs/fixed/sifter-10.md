# sifter-10: a refused sender's packets are lost once the probe restarts

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: false loss after one ordinary fault. The manual admits that the probe forgets. 6e212035 fails too.
- **Promise:** P1, P199.
- **Shows:** a host excludes one sender, whose packets are `left_group`. After a restart of the edge's probe, 650 are final loss.
- **Cause:** `left-groups` keeps groups, but not the senders of `GroupMemory` (src/probe/seal/group_memory.cpp).

**Fix.** Senders that hosts have refused are saved with the left groups.

**Test.** `tests/finds/multicast/refused_sender_after_a_restart.py`.

**Second fix.** Routers' prunes are still not saved. By [the rule of owed copies](../../owed-copies.md), the sender is `never_joined` after a restart. The test is in `test_owed_copies.py`.
