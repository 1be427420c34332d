# restorer-9: `recover` with a stale file turned the spools into false loss

State: fixed.

A model tester found it, on real processes. The lost version had added a probe, and `recover` was given the file as first installed: 98 rows had false loss. It came with the fix for [steward-2](steward-2.md).

**Cause.** The given file takes the number that the probes follow, and a batch's digest of its site's probes was compared only under a number that the cluster lacks.

**Fix.** It is compared under that number too, and a batch that differs says `settings_differ`.

**Left.** From that `recover` on, probes follow the file that it was given, as after an `apply` of it. The tester's script shows that as false loss in the 16 s until today's file is in force. Refusing a file that the backup has was not tried: today's can be one.

**Test.** `Restore.AStaleFileThatRecoverIsGivenVouchesForNoSiteWithOtherProbes`.
