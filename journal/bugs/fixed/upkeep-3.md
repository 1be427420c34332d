# upkeep-3: A restore threw away all that 0.6.0's probes had spooled

State: fixed.

Found by a model tester. None of 60 spooled rows was measured after a restore during the upgrade.

**Cause.** Such a folder has no sent mark, so its floor was put at its restart.

**Fix.** A spool whose ledger has no pin takes its mark from its newest acknowledged slot, plus the 5 s for which a probe sends to a silent collector.

**Not chosen.** The oldest unacknowledged slot is no bound: live reports overtake a backlog, and their seconds may have been final.

**What stays.** A folder whose newest ledger is unreadable may have sent anything, so its floor is still its restart.

**Test.** `SpoolTest.AFolderFromBeforeSentMarksGetsOneFromItsNewestAcknowledgement`.
