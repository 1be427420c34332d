# capture-11: Batches were synced into a spool file that had been removed

State: fixed.

Found by a model tester. All 20 s captured after the removal were lost at a clean restart, as `not_capturing`.

**Cause.** The spool went on appending to its open file.

**Fix.** Each write first checks that the file is still there by name, and otherwise begins a new one. The run can still read the removed file.

**Cost.** One `open` for each write, about four a second.

**Test.** `SpoolTest.KeepsWhatComesAfterItsOpenFileIsRemoved`.
