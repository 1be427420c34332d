# operator-12: A first backup or a restore that had failed could not be repeated

State: fixed.

A model tester found it, on real processes. After a full disk, `backup` refused its own draft of the manifest, and `restore --dir` a folder
that it had just finished.

**Fix.** The draft does not count. A folder that holds this very backup, and on which no collector has run, is read through and left as it
is.

**Test.** `Backup.SurvivesADamagedManifestAndHasBothCopiesWrittenAgain`.
