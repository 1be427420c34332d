# proofer-4: A receiver that has left a group waits for an idle standby

State: fixed.

Found by a model tester. No `wan` row turned final while the standby's probe was off. It came with [the receivers' ways](../../receivers-ways.md), and was never released.

**Cause.** The standby's signs were required whenever the group had stopped.

**Fix.** They are read only if no tap in use saw a leave.

**Test.** Only the find's own script.
