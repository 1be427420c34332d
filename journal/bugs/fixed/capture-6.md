# capture-6: One port's broadcasts make a dead one vouch

State: fixed.

A model tester found it. A dead mirror port with an ARP every 2 s gave 100% loss.

**Cause.** Broadcasts vouch if they come often, and that was judged for the whole tap.

**Fix.** It is judged for each interface.

**Test.** `TwoPorts.*` in `packet/hollow_test.cpp`. Earlier tests of hollow frames had one interface.

**Cost.** None that shows.
