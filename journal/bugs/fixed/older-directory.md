# older-directory: after a restart, a collector that was cut off took a probe back to an older network file

State: fixed.

A model tester read it in the code, and a unit test reproduced it. While the probe reached no other collector, its time was sampled under the older file, and became `settings_differ`.

**Cause.** A probe forgot at each start how new its directory was, on purpose: a cluster that is founded anew counts from 1.

**Fix.** It follows a directory with an older charter than its saved one only once a report has been acknowledged, which a collector that is cut off cannot do, and it has had a new milestone, which a cluster that was put back does not give. A probe that reads a file has no report before it has orders, and follows at once.
The failed save of the same lead is [unsaved-directory](unsaved-directory.md).

**Test.** `OrdersTest.ARestartFollowsAnOlderDirectoryOnlyFromACollectorThatIsAtWork`.
