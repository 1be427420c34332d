# steward-6: running probes ignored the `apply`s of a cluster that was founded anew

State: fixed.

A model tester found it, on real processes. A subnet that was moved later was final false loss, until the probes were restarted.

**Cause.** A probe drops a directory that is older than the newest it has had, and the new cluster counts from 1.

**Fix.** The probe keeps such a directory, and follows it once an acknowledgement's milestone shows another cluster.

**Test.** `OrdersTest.ARunningProbeFollowsTheLowerVersionsOfAClusterThatWasFoundedAnew`.
