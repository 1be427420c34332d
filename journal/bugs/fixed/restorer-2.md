# restorer-2: after a late `recover`, probes never took the new cluster's file

State: fixed.

A model tester found it, on real processes. Two probes that had missed a subnet's move gave false loss in live rows without end.

**Cause.** A cluster that is founded anew has version 1, and probes drop a directory that is older than theirs. `recover` added a later version only while the cluster was unused.

**Fix.** If a probe follows a later version, the probes differ ([fresh11-2](fresh11-2.md)), and `recover` is given the cluster's own file, it ends by applying that file, which numbers it by the time. Otherwise it says to run `apply`. Renumbering a file that nobody has vouched for would be [fresh7-3](fresh7-3.md) again.

**Left.** What such probes spooled under their outdated version is the rest of [steward-2](steward-2.md).

**Test.** `EmptyDisks.NumberTodaysFilePastTheProbesIfRecoverComesLate`.

**Since [reigns](../../reigns.md).** A probe takes a new reign's file whatever its number, and its outdated spool is told by its digests.
See `OrdersTest.ARestartFollowsAnOlderDirectoryOnlyFromALaterReign`, `EmptyDisks.RefuseTheFileThatTheyWereInstalledWithIfTheProbesHaveALaterOne`.
