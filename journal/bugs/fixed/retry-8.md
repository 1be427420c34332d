# retry-8: Taking a site out of the file and of a watch dropped the watch's past line

State: fixed.

A model tester found it. The total turned from `breached` to `met`.

**Cause.** Every line took the watch's newest definition, though its thresholds came from the last file that had its path.

**Fix.** Such paths are read again with that file's definition, if it differs.

**Test.** `test_a_site_that_is_gone_keeps_its_watch_and_a_renaming_leaves_evidence_whole`.
