# tally-7: with one link down, two of four collectors moved shards back and forth without end

State: fixed.

A model tester found it, on real processes: 335 rounds in two minutes.

**Cause.** Each end of the link called the other absent, by its own view alone.

**Fix.** A collector is replaced only if no collector in reach reaches it. [tally-3](tally-3.md) added what that needs.

**Test.** `PartialFaults.OneLinkThatIsDownMovesNoShard`.
