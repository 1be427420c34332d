# fresh13-3: a short snap length made a leaky tap's misses read as loss

State: fixed.

A model tester found it, on real processes. The far tap missed 3% of frames both ways, and all 26 missed samples were lost.

**Cause.** A rule tried for [ledger-5](ledger-5.md) checked the hashes in one direction, and took both as alike. By the tester's reading, the long packets that came back passed for rewritten, which hid the leak's strangers.

**Fix.** That rule is undone, since the loss that it found was only unknown without it.

**Test.** That of [fresh13-1](fresh13-1.md) shows that the rule is gone. This case has none of its own.
