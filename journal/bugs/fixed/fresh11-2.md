# fresh11-2: a late `recover` applied the file that its machine was installed with

State: fixed.

A model tester found it, on real processes. The probes gave up today's file, and a moved subnet was false loss without end. It came with the fix for [restorer-2](restorer-2.md).

**Cause.** A `--config` that equals the new cluster's own file was taken for today's. On a collector's machine it always equals it.

**Fix.** `recover` applies it only if the probes follow different lost versions ([fresh14-3](fresh14-3.md)), so that some are wrong already, and says so. Otherwise it says to run `apply`.
Until then a new cluster refuses to add a collector, whose address the probes would not learn ([restorer-6](restorer-6.md)).

**Left.** With probes that differ so, a stale file is still applied, as in [restorer-9](restorer-9.md).

**Test.** `EmptyDisks.LeaveProbesThatAgreeTheirFileUntilOneIsApplied`.

**Since [reigns](../../reigns.md).** `recover` refuses a file whose digests are not those of the probes with the latest version.
See `EmptyDisks.RefuseTheFileThatTheyWereInstalledWithIfTheProbesHaveALaterOne`.
