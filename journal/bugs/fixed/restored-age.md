# restored-age: roll-ups expired soon after a restore

State: fixed.

A model tester saw 9,000 of a backup's minutes go within seconds, against the runbook's "Retention counts from the restore". The backup still had them.

**Cause.** A backup copies as a replica does, and so kept the age that a roll-up had then.

**Fix.** It takes each as new. Those that an earlier backup has copied keep their age.

**Test.** `Restore.RetentionCountsFromItForRollUpsThatWereOldWhenCopied`.
