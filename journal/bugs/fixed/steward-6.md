# steward-6: running probes ignored the `apply`s of a cluster that was founded anew

State: fixed.

A model tester found it, on real processes. A subnet that was moved later was final false loss, until the probes were restarted.

**Cause.** A probe drops a directory that is older than the newest it has had, and the new cluster counts from 1.

**Fix.** If a probe is heard to follow a later version, `apply` numbers its file by the Unix time, as it does after a restore.

**Failed attempt.** The probe followed a lower version once a milestone showed another cluster. That was [fresh7-3](fresh7-3.md), and was undone.

**Test.** `Restore.AClusterThatWasFoundedAnewNumbersItsFilesPastThoseThatProbesFollow`.
