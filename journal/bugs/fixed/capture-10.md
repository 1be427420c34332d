# capture-10: A stopped TZSP feed vouches beside a plain port

State: fixed.

A model tester found it. VRRP on the dead feed's interface gave 100% loss.

**Cause.** Whether a remote mirror feeds the tap was judged for all its interfaces together.

**Fix.** Each interface has its own share of mirrored packets and its own host address. After a restart, each is presumed fed until it shows otherwise, if the whole tap was.

**Test.** `TwoPorts.*` in `packet/hollow_test.cpp`. Earlier tests of hollow frames had one interface.

**Later.** The data folder did not say which interface was fed, so a feed that was down from a restart on, beside a busier plain port, still vouched by its hellos. It now does.

**Left.** On a probe's very first run, nothing says that a mirror is expected.
