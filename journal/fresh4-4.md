# fresh4-4: a burst of unrelated VPN traffic turned a tap's leak into false loss

State: fixed.

A model tester found it. A later mend of [wires-8](wires-8.md) let any burst of encrypted frames clear a tap that had been caught.

**Fix.** That mend is undone, since false loss is worse than the loss that it showed.

**Test.** The tester's script holds. The project has no test of its own for it.
