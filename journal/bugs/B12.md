# B12: A probe whose spool took no writes dropped its batches, though collectors were in reach

State: fixed in part.

From the project's own list. After 10 minutes or 64 MiB, each batch became a gap, for as long as the disk failed.

**Fix.** At that point they are sent from memory instead, and up to 64 MiB of them are kept for resending.
Sending from memory was [once taken out](../spool-ledger.md), because a crash brought back a batch's unplaced copy, which then counted twice. Such batches still become gaps.

**Cost.** Rows still wait out the first 10 minutes. The sent mark is not saved meanwhile, as it was not for the gaps.

**No fix.** A crash loses what was only in memory, and so does a long outage beside a dead disk. Neither was acknowledged or spooled. Going back to a release that lacks a spool's format cannot be mended from here.

**Tests.** `ProbeTest.SendsFromMemoryOnceTheDiskHasFailedForLong`, which replaces the test that demanded gaps, and `SpoolTest.WhatIsSentUnsavedIsReadAgainWhileMemoryHasRoomAndIsAGapAfterThat`.
