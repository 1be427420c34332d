# probes-16: `/healthz` was 200 while the spool's disk hung

State: fixed.

Found by a model tester.

**Cause.** Only a finished write could set the spool's problem.

**Fix.** A disk job that has run for over 5 s is a problem too, for `/healthz` and `spool_writable`. A probe whose disk hangs still does not exit on SIGTERM until the call returns.

**Test.** `ProbeTest.SaysThatItsDiskHangs`.
