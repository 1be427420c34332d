# office-11: after a restore, all time since an old pause of the probes was named as lost

State: fixed.

A model tester found it, on real processes. Reports of that time turned `inconclusive`, though the backup held it.

**Cause.** Shards with no lane named the hull of the others' holes, and hours with no probe are in those.

**Fix.** They name what all the others name, and whatever any of them names after that.

**Test.** `RestoredDisk.NamesNothingThatWasMeasuredBetweenAnOldPauseAndTheBackup`.
