# rows-2: A routing loop past the first tap read as loss, once for each lap

State: fixed.

A model tester found it, through a cluster: a loop of 100 ms gave 262 lost packets where none was lost.

**Cause.** A repeat at the first stage was a new packet unless most of the tap's packets repeated alike. Hop limits over 30 were not recorded.

**Fix.** Each record says how far its hop limit is below the highest that its bytes lately had, and how many of its folded copies had a lower one.
A frame with a higher limit is never folded into a lower. Before the WAN, a frame whose limit has fallen is a copy (`twins/passage.cpp`). Behind it, only where most packets fall.
It costs two bits for each stretch of like records, and a remark in the collector for each record that has fallen.

**Rejected.** Letting the probe drop laps needs no format change, but loses the duplicates, and cannot be undone when a heartbeat has only changed its way.
Trusting every fall behind the WAN would take a retransmission over a longer carrier for a copy, and so make false loss.

**Left.** Across a slot's edge the probe remembers the highest limit in a table where a newcomer evicts it. A lap that is forgotten is left to [rows-1](rows-1.md)'s rules.

The emulator can now make such copies. Using falls at the first stage only left 133 of 401 mixes with such a tap wrong, and 104 once all stages used them.
Then a habit had to stand in for falls that are not marked, and the shortcut for spaced twins had to heed them.

**Tests.** `Laps.*`, and the scenario `trailing-copies`.
