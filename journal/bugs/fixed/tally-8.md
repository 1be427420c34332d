# tally-8: captures from before an `apply` were sampled under the new file, and gave final false loss

State: fixed.

A model tester found it, on real processes: 453 of 4,318 packets, after a restart of the collectors.

**Cause.** Probes are sent only the versions in force or to come. The judge doubted a batch from an older version than its second's, but not one from a newer.

**Fix.** It doubts both. Sending probes every kept version was rejected, since that can be 12 MiB on a link with 1% to spare.

**Cost.** In such a replay, loss on the lanes of a readdressed site is unknown. `analyze` with the file of that time still gives it.

**Test.** `MovedSubnet.NorInOlderCapturesThatAreSampledByIt`.
