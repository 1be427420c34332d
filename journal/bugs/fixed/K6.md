# K6: `recover` could pick the loser of two blocks

State: fixed.

The project's own runs found it. Two blocks were proposed for one height, and etcd and every collector's power were lost within a sync of the
swap. Each was on two disks, and nothing said which had been served.

**Cause.** A replica served a block before any disk knew that it had won.

**Fix.** A replica syncs a note of the win to its staging log before it serves the block, and commits what is noted when it starts. This replaces
the hurried saving of heads after a contest. It also mends `restore` seed 62044083, in which a power loss took back a commit after etcd had skipped past it.

**Rejected.** Writing both blocks off loses a second, mostly for nothing. Noting only contested blocks fails, since a replica that serves need not know of the contest.
Ballots are sound, but add a swap to every takeover.

**Cost.** One more sync for each round of commits, on each replica. A disk whose syncs fail serves without the note, as it may be the only one.

**Test.** `Rollback.RecoverKeepsTheOneOfSeveralBlocksThatWasServed`.
