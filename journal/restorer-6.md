# restorer-6: after a late `recover`, running probes learned no collector's address

State: fixed.

A model tester found it, on real processes. After all three collectors had been replaced, no probe reported.

**Cause.** That of [restorer-2](restorer-2.md): the addresses travel in the directory that probes dropped.

**Fix.** The same.

**Test.** `EmptyDisks.NumberTodaysFilePastTheProbesIfRecoverComesLate`.
