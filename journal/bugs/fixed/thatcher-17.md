# thatcher-17: packets that outlast the loss wait inside a hub are in no row of the next leg

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. A carrier's leg lacks packets and their loss, with no reason. 0.7.0 does the same, and so does a cluster.
- **Promise:** P42, and docs/routes.md: such a packet is lost on its step, and counts anew on the next. One ordinary fault.
- **Shows:** for 14 s a hub holds every packet for 4 s, and the next leg drops a fifth throughout. Of 2,602 packets that enter that leg, it has 1,204 sent and no repeats, and 242 of 521 drops. Held for 2.5 s, a quarter of the held ones are missing. If the first leg holds them instead, all are counted.
- **Cause:** not traced in full. The hub's earlier sighting lies before the window, so `follow_stranger` (src/match/legs/steps.cpp) has one sighting at the hub, and seems to give it no step, though its circuit says that it is leaving.

**Test.** `tests/finds/hubs/packets_outlast_the_loss_wait.py`.

**Fix.** `began_at_a_hub` took the lone going for a packet of the hub's own. It no longer does if the source sent the same flow both before and after, as no host that has moved does.

**Cost.** The next leg counts such packets, but its drops of them are `inconclusive`, as after a slow first leg.
