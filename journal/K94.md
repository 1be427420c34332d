# K94: the simulation lacked the events behind most finds

State: open.

The project's own reading found it. It is mended in part.

**Added.** The modes `upkeep` and `restore` ([docs/testing.md](../docs/testing.md#modes)). The older modes draw the same faults as before. Three planted bugs bring back old behaviour, and each is caught:
a failed read taken for damage, an ending that closes all time, and a rollback that no probe can show. With the refusal of bare folders taken out, 30 of 30 seeds fail. The new modes found
[unreadable-start](unreadable-start.md).

**Tried.** With the delay for a raised loss wait taken out, none of 30 seeds fails: 6 s is too small a rise, and a larger one cannot be final within 10 s. With faults before the loss too, 10 of 380 `restore`
seeds failed. In those that were traced, blocks had been made from a backlog in the last two seconds, which no probe had heard of ([K4](K4.md)). One showed a milestone that an empty collector had ignored, which is mended.

**Left.** It times only calm seconds in `mixed`, and keeps collectors' clocks within 20 ms there if probes have no source. Runs are too short for expiry, the cap, packed history, shedding and the 6-hour limits.
No site is renamed, since the truth knows sites by name. TSan skips it.
