# assayer-7: an outage of a hub's second leg is listed until the traffic fails back

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. A wrong incident, after one ordinary fault. It is what is left of [hubs-16](hubs-16.md).
- **Promise:** P192, P277.
- **Shows:** Red's leg from the hub dies, and 3 s later the source fails over to Blue, for 30 s. The outage is listed as 33 s long. If the first leg dies, it is 3 s.
- **Cause:** src/match/legs/counts.cpp marks a leg as `deserted` only at the source, or where a hub itself changes carriers. A leg behind the point of failover just falls silent, which is taken for senders that back off.

**Fix.** When a leg is deserted, so are the path's other legs that fall silent with it.

**Test.** `tests/finds/incidents/second_leg_outage_ends_at_failover.py`.
