# restorer-9: `recover` with a stale file turned the spools into false loss

State: fixed.

A model tester found it, on real processes. The lost version had added a probe, and `recover` was given the file as first installed: 98 rows had false loss. It came with the fix for [steward-2](steward-2.md).

**Cause.** The given file takes the number that the probes follow, and a batch's digest of its site's probes was compared only under a number that the cluster lacks.

**Fix.** It is compared under that number too, and a batch that differs says `settings_differ`.

**No broken promise.** From that `recover` on, probes follow the file that it was given, as after an `apply` of it. The tester's script shows that as false loss in the 16 s until today's file is in force. With no restore, an `apply` of that file for 16 s gave 32 such rows, and `recover` gave 30. Either way the file that the operator gave leaves out a circuit.
The runbook asks for today's file, and `recover` says that it has put the given one in force. So this has no expected failure. Refusing a file that the backup has was not tried: today's can be one.

**Test.** `Restore.AStaleFileThatRecoverIsGivenVouchesForNoSiteWithOtherProbes`.
