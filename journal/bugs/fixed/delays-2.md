# delays-2: a source that a hub's other hand-off contradicts is trusted on its other paths

State: fixed.

A model tester found it, and read the cause in the code.

- Wrong answer; one ordinary fault. P228, P69.
- **Trigger:** a hub has two hand-offs with sources, and hub-blue's is 2 ms wrong. Packets leave the hub before they came, and the status names both probes.
- **Expected:** it is dropped on every path. **Got:** 80 rows are 2,000 µs off within 16 µs: the hub's own `wan` both ways, and a one-way path's leg and transit.
- **Cause:** sites are compared only from edge to hand-off (hops.cpp:202; src/match/notices/contradictions.cpp:102), and through traffic gives no hop sample (slicer.cpp:50).
- **Rule:** a transit is a hop, and what it shows becomes a notice.
- **Elsewhere:** a hub whose edge has no source, or no traffic by that hand-off.

**Test.** `tests/finds/clocks/hubs_hand_offs_disagree.py`.

**Fix.** Scouts compare every two taps that a packet surely passed in order, so a transit that runs backwards gives both hand-offs a notice (src/match/notices/disputes.cpp). [The design](../../disputed-sources.md) has the options and the cost.
