# again-5: batches that 7510b10 spooled under a probe's own file were doubted

State: fixed.

A model tester found it, in the fix of [own-file](own-file.md). The field that it took for idle held a digest of the site's probes.

**Fix.** Either digest is accepted.

**Test.** `MovedSubnet.NorBetweenProbesThatHaveOnlyTheirOwnFile`.
