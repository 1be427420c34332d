# chaos-8: `/flows` gave a backlog that had just come as no traffic

State: fixed.

A model tester found it, on real processes of 0.7.0. 14 busy seconds had no row and were not named, for up to 3.4 s.

**Cause.** Once the batches were saved, the sender was no longer late. The old draft had a waiting path row, and no flows.

**Fix.** For readers of flows, an outdated draft that waits for its sender is named as `awaited`. Withdrawing it was the other choice, but that would take the path row away, and is not done while a shard is late.

**Test.** `NamedTime.FlowsOfABacklogAreAwaitedUntilItIsMatched` and `Board.TellsWhichDraftsLackTheirSendersFlows`.
