# restorer-6: after a late `recover`, running probes learned no collector's address

State: fixed.

A model tester found it, on real processes. After all three collectors had been replaced, no probe reported.

**Cause.** That of [restorer-2](restorer-2.md): the addresses travel in the directory that probes dropped.

**Fix.** `recover` says to run `apply`, and until then adding or replacing a collector is refused. Applying the given file unasked was [fresh11-2](fresh11-2.md).

**Test.** `EmptyDisks.LeaveProbesThatAgreeTheirFileUntilOneIsApplied`.
