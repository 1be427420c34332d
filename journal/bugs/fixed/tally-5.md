# tally-5: `/flows` passed a cut-off sender's traffic off as none

State: fixed.

A model tester found it, on real processes. Seconds with 3,350 packets had no flow row and no note.

**Cause.** A silent second was not named once its verdict had an entry. A late sender has one that only says what it waits for, and that makes no flow row.

**Fix.** Queries for flows name every second that a sending probe has yet to report.

**Tests.** `Silences.ALateSendersFlowsAreNamed`. `Saving.ACutSiteWaitsAloneAndEndsExact` had demanded no note for such flows, and now demands exactly the three.
`Gathering.ASumThatLacks…` waited for any note, and now waits for the one that it tests.
