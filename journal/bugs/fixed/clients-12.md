# clients-12: A probe with no place on the axis kept one minute of unsaved batches, not ten

State: fixed.

Found by a model tester, from an earlier tester's lead. It was mended with [K1](K1.md): the limit was 240 reports, and is now the same 64 MiB as for any other.

**Test.** `SpoolTest.UnplacedReportsWaitInMemoryAsLongAsAnyOthers`.
