# fresh13-2: with a short loss wait, a short snap length gave false loss on a quiet lane

State: fixed.

A model tester found it, on real processes. With a wait of 300 ms, 11 of 59 delivered long samples were lost.

**Cause.** A rule tried for [ledger-5](ledger-5.md) relied on each packet that is hashed otherwise leaving a stranger. By the tester's reading, witnesses in the window's first three slots leave none, and with a short wait the verdict begins there.

**Fix.** That rule is undone, since the loss that it found was only unknown without it.

**Test.** That of [fresh13-1](fresh13-1.md) shows that the rule is gone. This case has none of its own.
