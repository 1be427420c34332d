# surveyor-11: behind an undeclared NAT, a subnet's outage is wholly `inconclusive` (REGRESSION)

State: fixed.

A model tester found it. The cause is a guess from the code.

- **Severity:** low to medium. A hidden outage, where docs/nat.md says that loss behind an undeclared NAT is found. A regression since 0.7.0, which found a part.
- **Promise:** P42, P52. One ordinary fault.
- **Shows:** a site's NAT has a public address in no site's prefixes. One far subnet is cut off for 8 s, while another answers. `end_to_end` has 0 of 800 lost. 0.7.0 has 300, and with no NAT all are.
- **Cause:** not traced. The rules for cut-off subnets (src/match/fate/loss/cut_off.cpp) now count traced packets as arrivals, and may take the other subnet's translated answers for this one's in disguise.

**Test.** `tests/finds/nat/outage_behind_an_undeclared_nat.py`. It asks only for what 0.7.0 found.

**Fix.** Once the other subnet's traced packets counted as arrivals, this one was singled out, and any strangers on the way back could be its answers. But those were the other subnet's answers, which the far stage had traced. `are_strangers_enough` now leaves such strangers out.

**Cost.** None.
