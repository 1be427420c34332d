# thatcher-12: while one of a receiver's probes is off, another receiver's copies are lost on its other carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss, billed to a carrier. It is left of surveyor-7. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** on named circuits, site b takes one sender by Blue and another by Red, and c takes both by Red. Every tap has seen joins by name. From 3 s after b's probe on Blue stops, every packet of the first sender is lost in b's `wan` by Red: 661 in all. All of them arrive by Blue.
- **Cause:** `GroupWays::receivers_choice` (src/match/ways/group_ways.cpp) goes by sender only if several hand-offs are known to take the group. A probe that is off says nothing, so Red is owed every sender, though it lists its own and this is not among them.

**Test.** `tests/finds/multicast/other_receivers_copies.py`.

**Fix.** A sender that no reporting hand-off has ever taken is due at those whose probes are off, so its packets are unknown there.

**Cost.** Beside a retired probe, a sender that is dropped from its very first packet may be unknown.
