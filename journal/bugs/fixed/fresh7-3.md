# fresh7-3: probes gave up today's network file for the older one of a cluster that was founded anew

State: fixed.

A model tester found it, on real processes, with fresh7-4: a moved subnet was final false loss, at once or after a later restore. Both were regressions of [steward-6](steward-6.md)'s first fix.

**Cause.** Probes followed a new cluster's version 1, which nobody had applied. Their own version was also the only witness of the lost file.

**Fix.** That fix is undone. Running probes keep their file until an `apply` or `recover` gives them a later one.

**Test.** `OrdersTest.ANewAddressOfACollectorIsUsedUnlessOneIsGiven` shows that an older directory is dropped. The tester's two scripts were run again.
