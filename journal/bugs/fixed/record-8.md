# record-8: a start that got no frame was taken for a replay, and closed time to the end of the hour

State: fixed.

A model tester found it, on real processes. After all streams had ended, each probe was started on a writer that failed at once, and then properly but out of reach. A reader of roll-ups then cost up to the whole spool.

**Cause.** `Coverage::end_of_ending` had its own test for a replay, which such a run passed. `ends_a_replay` knew better ([ledger-3](ledger-3.md)).

**Fix.** It asks `ends_a_replay`. The fix of [record-5](record-5.md) alone also makes the tester's script pass, since no reader closes those seconds any more.

**Test.** `Closing.AStartThatGetsNoFrameIsNoReplay`, which needs either fix.
