# thatcher-16: what a hub's only hand-off misses as it flaps is taken to go direct

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Loss on the wrong leg, and a delay 30 ms outside a bound of 12 µs. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P69. One ordinary fault.
- **Shows:** a hub turns packets round on one hand-off, whose mirror flaps, 0.6 s on and 0.6 s off. The first leg takes 10 ms and drops nothing, and the second drops a tenth. The first leg has 152 lost, and delays of up to 40 ms, which is the whole path's. If the mirror misses as many frames at random, the rows are right.
- **Cause:** the probe takes such a tap for a bursty one, and only lists its pauses. `Itinerary::find_blindness` (src/match/legs/itinerary.cpp) does not read those, and `note_gap` finds a leak only from a packet that was seen on one side of the hub. A packet that is missed on both sides passes for a direct one, though the rest of its flow goes through the hub.

**Test.** `tests/finds/hubs/only_hand_off_flaps.py`.

**Fix.** A hub's tap is blind in its pauses once six packets of its own flows have arrived unseen in them (`flaps_at_hubs`). It needs level 2, below which probes list no pauses.

**Rejected.** Taking every pause for blindness would cost a direct path its delays wherever its hub's own traffic is bursty.
