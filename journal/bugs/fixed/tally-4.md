# tally-4: one read that hung held a backlog without end, though two other copies were sound

State: fixed.

A model tester found it, with a file system that stalled reads of one file.

**Cause.** A collector with a backlog job under way told its standbys to leave the shard alone, however long the job took.

**Fix.** A shard whose job is out for 10 s is handed on, and the status names the collector. It counts until the job comes back, or the shard would return and hang a second thread.
Merely withdrawing the word to the standbys would not do: they step in only for a shard that commits nothing, and live seconds went on.

**Test.** `PartialFaults.AJobThatHangsHoldsUpNoBacklog`. Its first form hung a live job, which was already survived.
