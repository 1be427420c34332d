# capture-9: A plain port beside a busier ERSPAN one blinds the tap

State: fixed.

A model tester found it. No loss was found after about 30 s.

**Cause.** As in [capture-10](capture-10.md): the whole tap counted as fed, so no plain frame vouched.

**Fix.** The same.

**Test.** `TwoPorts.*` in `packet/hollow_test.cpp`. Earlier tests of hollow frames had one interface.

**Cost.** None that shows.
