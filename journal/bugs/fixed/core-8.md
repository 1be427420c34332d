# core-8: With default retention, results filled a small disk

State: fixed.

A model tester found it, on real processes. Nothing expired on a disk of 200 MiB, and the status falsely asked for `recover`.

**Causes.** The default cap was never under 1 GiB. And a head that was staged, but had no room in its page, counted as held by nobody.

**Fix.** See [storage-5](storage-5.md). A collector's own staged block now counts.

**Tests.** `Faults.OnASmallDiskResultsKeepToTheirShareAndWaitingInputCountsAsFree`, `Recovery.AHeadThatHasNoRoomInItsPageIsNotLost`.
