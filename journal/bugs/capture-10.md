# capture-10: A stopped TZSP feed vouches beside a plain port

State: fixed.

A model tester found it. VRRP on the dead feed's interface gave 100% loss.

**Cause.** Whether a remote mirror feeds the tap was judged for all its interfaces together.

**Fix.** Each interface has its own share of mirrored packets and its own host address. After a restart, each is presumed fed until it shows otherwise, if the whole tap was.

**Test.** `TwoPorts.*` in `packet/hollow_test.cpp`. Earlier tests of hollow frames had one interface.

**Left.** The data folder does not say which interface was fed, so a feed that is down from the start, beside a busier plain port, still vouches by its hellos.
