# core-5: A probe that sheds sampling needed 97 s for the backlog of a 30 s outage

State: fixed.

A model tester found it with `link_mbps = 30` and more traffic than fits at 1 in 1.

**Cause.** Live batches were shed to fit 92% of the probe's rate, so a probe that sheds could leave a backlog as little as 8%.

**Fix.** A batch that must be shed is shed to 68% of its budget. It costs such a probe a third of its samples. The thinnest links keep theirs, since their budget already leaves that room.

**Rejected.** Shedding more only while there is a backlog: an outage would then change results. A lower limit for every probe: shedding drops witnesses, so more probes would lose evidence
against false loss. At 62.5%, two existing tests of how much a link carries failed.

**Left.** A probe that is not shed may still use up to 92%, and then catches up slowly. `plan` prints that time.

**Test.** `SheddingTest.TheBacklogOfHalfAMinuteIsSentWithinAMinute`.
