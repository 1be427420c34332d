# K94: the simulation lacked the events behind most finds

State: fixed.

The project's own reading found it.

**Added.** The modes `upkeep` and `restore` ([docs/testing.md](../../../docs/testing.md#modes)). The older modes draw the same faults as before. Three planted bugs bring back old behaviour, and each is caught:
a failed read taken for damage, an ending that closes all time, and a rollback that no probe can show. With the refusal of bare folders taken out, 30 of 30 seeds fail. The new modes found
[unreadable-start](unreadable-start.md).

The mode `aged` brings faults only after 300 s, when some history is packed and rolled up. With 0.5.0's cap put back, which followed the free space, 9 of 12 seeds lose final rows.
`restore` now has faults before the loss, probes that restart and readers at any collector. That showed two more cases of [K4](../K4.md), which are mended.

The mode `expiring` keeps seconds for 86 s, so that shards move and disks are refilled while history expires. With seconds expiring at half their age and before their roll-up, 10 of 10 seeds fail.
With minutes given the age of seconds none does, since a run is too short for a minute to be expirable.

**Tried.** With the delay for a raised loss wait taken out, none of 30 seeds fails: 6 s is too small a rise, and a larger one cannot be final within 10 s. `LongerLossWait.FindsTheInputThatItsFirstSecondsReadBack` covers it.

**Left.** It times only calm seconds in `mixed`, and keeps collectors' clocks within 20 ms there if probes have no source. No run reaches the expiry of minutes, shedding or the 6-hour limits.
No site is renamed, since the truth knows sites by name. TSan skips it.

**Tests.** `Simulation.*` and `PlantedBug.*`.
