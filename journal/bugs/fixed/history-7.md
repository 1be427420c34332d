# history-7: the end of a stream closed time that the next run had spooled

State: fixed.

Found by a model tester. A stream's writer ended, the probe was restarted while its uplink was down, and its spool was acknowledged and dropped.

**Cause.** The end of any input closed all time up to the present, until another run was heard.

**Fix.** A run speaks only for the time before it ended. The ledger notes when the ending came, and it closes no more than that. This
needs no telling of streams from files: yesterday's file still closes the time up to its replay. It also mends a case that nobody had
reported, a probe that goes live out of reach after a replay under its name.

With that alone, the last seconds of a measurement would wait for ever once all its streams had ended. So when no probe has reported newer time for 2 s, endings
within 10 s of the newest batch also close what the last seconds read. The seconds after the last batch have no rows, and stay open ([record-5](record-5.md)).
So streams that all end and restart out of reach keep their spools.

A run that has ended but is still heard, as it delivers its backlog, also speaks for that time. The simulation showed rows 10.6 s late without this. Its check now excuses a batch behind an ending only if all probes had fallen quiet.

**Rejected.** A fixed tail after every ending loses a quick restart's spool. Keeping the probe alive through that tail makes the gap true, but delays each
restart by a loss wait, and does not cover streams that end a few seconds apart.

**Cost.** The interface changes: when one stream ends and others go on, its rows wait for its return or for `retire`, as after SIGTERM. So does the roll-up of the last minute.

**Tests.** `Closing.TheEndOfAStreamLeavesLaterTimeToARunThatIsOutOfReach`, `Closing.WhenAllStreamsEndTheirLastSecondsTurnFinal`, `Closing.StreamsThatAllEndAndRestartOutOfReachKeepTheirSpools`.
`Coverage.ALiveProbeThatComesBack…` now ends a replay, since a stream's end no longer reaches its assertion.

**No fix** for the rest: a stream that ends under 10 s before all the others, and restarts out of reach, is unknown until their end. To the collectors it is a measurement that is over.
`TwoTruths.AStreamThatEndedShortlyBeforeTheRestIsOverOrBackOutOfReach` builds both.
