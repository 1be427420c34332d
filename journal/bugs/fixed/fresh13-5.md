# fresh13-5: a missed watch made a leaky tap's misses read as loss

State: fixed.

A model tester found it, on real processes. One probe lacked a watch on the way back, and all 19 samples that the far tap missed were lost.

**Cause.** A rule tried for [ledger-5](ledger-5.md) compared the rates in one direction, and took both as alike. By the tester's reading, the watch passed for heavy loss on the way back, which hid the leak's strangers.

**Fix.** That rule is undone, since the loss that it found was only unknown without it.

**Test.** That of [fresh13-1](fresh13-1.md) shows that the rule is gone. This case has none of its own.
