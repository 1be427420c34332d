# tools-3: A probe that got a new authority before the collectors exited, and spooled nothing

State: fixed.

Found by a model tester, who followed the manual's steps for replacing an authority with the probes first. None of that time was measured.

**Cause.** A run that no collector had let in yet ended at a refused certificate, to tell of a mistake in the set-up.

**Fix.** Only a file's run, or one whose folder has never had the cluster's directory, ends so. Any other spools, logs the refusal and keeps trying.

**Test.** `test_a_live_probe_that_has_reported_before_spools_while_its_certificate_is_refused`.
