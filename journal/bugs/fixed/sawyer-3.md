# sawyer-3: a hub's flapping mirror still moves loss to the first leg, for a group or for flows of one packet

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Loss on the wrong leg, and a delay 30 ms outside its bound. It is [thatcher-16](thatcher-16.md) in two variations, and no regression.
- **Promise:** P1, P69. One ordinary fault.
- **Shows:** as thatcher-16, but the traffic is a group, or each packet has a port of its own. The first leg takes 10 ms and drops nothing. It has 176 or 152 lost, and delays of up to 40 ms.
- **Cause:** `missed_in` (src/match/legs/flaps.cpp) counts only unicast, and only packets whose very flow the tap saw at another time.

**Test.** `tests/finds/hubs/flapping_mirror_with_one_packet_flows.py`.

**Fix.** `misses_in` goes by pairs of hosts, and counts groups too. Since two hosts may use both ways, it also asks that few of their packets go unseen at other times.
