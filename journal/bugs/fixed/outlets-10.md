# outlets-10: An interrupted `restore` of a damaged backup could not be repeated

State: fixed.

Found by a model tester. It refused the folder that it had already filled.

**Cause.** A folder that was just restored passed only if it gave no warning.

**Fix.** Otherwise it is filled again.

**Test.** `Restore.CanBeRepeatedFromABackupThatIsNotWhole`.
