# rematch-2: One bare ping shut the mirror that fed a tap, for good

State: fixed.

Found by a model tester. In a file fed by ERSPAN from another site's address, one unmirrored packet made all later ones lost.

**Cause.** The fix of [clients-10](clients-10.md) took a tap for one on the path once it had seen a single bare packet.

**Fix.** It goes by shares. While a mirror runs, each of a lane's packets in it counts for its feeding the tap, and each outside it four times against. A mirror that feeds
the tap is never a flow itself.

**Test.** `test_a_bare_ping_does_not_shut_the_mirror_that_feeds_a_tap`.
