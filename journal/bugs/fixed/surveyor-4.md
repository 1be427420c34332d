# surveyor-4: a NAT inside the source hides a busy hub's drops of short flows (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Hidden loss in plain use. A regression since 0.7.0, and a variation of [gleaner-2](gleaner-2.md), whose limit covers only a hub that translates.
- **Promise:** P42.
- **Shows:** under `auto`, a hub with no NAT drops 205 one-packet flows. One unrelated flow passes a declared NAT between the source's edge and its hand-off. `end_to_end` has 12 lost and the rest `inconclusive`, though `wan` and the transit have all 205. With the NAT on the first leg, all three have 12. 0.7.0 has 205 in each. An outage of the hub, and any loss while a tap of the hub is off, are hidden alike.
- **Cause:** `excuse_untraced_at_hubs` (src/match/fate/loss/renamed_at_hubs.cpp) takes any alias on the lane for a NAT at the hub, once hubs' traces are shed. The taps have shown that the name changed before the hub.

**Test.** `tests/finds/nat/source_nat_and_a_busy_hub.py`, also with `--before-hub`.

**Fix.** An alias no longer counts as a sign of a hub's NAT. The case that it was added for (miller-8) is now met by the rule for [assayer-6](assayer-6.md), which spares short flows whose server gets other packets.

**Cost.** None.
