# second-7: after a rollback that a probe witnessed late, a follower skipped new rows

State: fixed.

A model tester found it, on real processes. Two of three probes had restarted, and their lane committed at reused heights before the third was heard.

**Cause.** A probe forgot its milestone when it restarted, and nothing waited for a witness.

**Fix.** Both are mended under [K4](../K4.md), which also has what is left: probes whose folders went back too.

**Test.** `Rollback.NothingTurnsFinalOrPassesForCurrentBeforeAWitnessIsHeard`.
