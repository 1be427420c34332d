# probes-5: a replay under a live probe's name threw away its backlogs

State: fixed.

Found by a model tester. After a file had been replayed under the name of a live probe, each later outage of that probe was final as unknown at once.

**Cause.** The run that was first heard last stayed the current one, and its data folder was guessed from whether it had declared all earlier time.

**Fix.** A gap speaks only for the data folder that declared it. The spool remembers its *origin*, the incarnation that began it, and the status tells it.

- Only the gaps of the current run's folder count.
- While another folder's run is heard too, only what both declared counts. Neither displaces the other, so the ledger stays still.
- A run becomes current again when the current one has ended, or has been silent for 5 s.
- A replay closes nothing, beyond its own surroundings, that a live run with another folder may be spooling out of reach.

**Cost.** New versions of the spool, the ledger and both protocols. After a probe's disk is replaced, its gap counts no sooner than 5 s after the old run was last heard.
A folder from an earlier release has no origin, and is still guessed at. A live copy on a new folder cannot be told from a replaced disk, so it closes the backlog of a first copy that is out of reach.

**Tests.** `Closing.AReplayUnderALiveProbesNameLeavesItsLaterBacklogs`, `Closing.AReplayLeavesTheBacklogOfALiveProbeThatIsOutOfReach`,
`Closing.ASecondCopyLeavesTheBacklogOfTheFirst`, `OrdersTest.ADataFolderKeepsItsOrigin`.
