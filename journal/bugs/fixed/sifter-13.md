# sifter-13: one uncopied packet a second hides a dead carrier's loss of a copied flow

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: real loss is among the repeats. The manual admits the rule. It is a regression: 6e212035 passes.
- **Promise:** P58.
- **Shows:** 49 of 50 packets go over two named circuits. One is dead both ways for 20 s. Only 294 of its 980 drops are lost, none in the middle 14 s, while the other direction shows the whole outage.
- **Cause:** `may_be_flooded` (src/match/fate/twins/carriers.cpp) takes any uncopied packet of the flow for a sign of a flood.

**Fix.** A flow passes for flooded only if it was copied for one spell, or in under half of its packets.

**Test.** `tests/finds/copies/uncopied_packets_beside_a_dead_carrier.py`.
