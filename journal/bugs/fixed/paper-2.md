# paper-2: A final `breached` turned `inconclusive` when one packet arrived on another carrier half an hour later

State: fixed.

A model tester found it. It came from [office-10](office-10.md)'s fix, which went from two minutes around a dead period straight to whole hours.

**Fix.** The time around grows fourfold until a delivery is in it. It costs up to six queries for a dead path.

**Test.** `test_one_late_packet_on_red_neither_excuses_nor_shares_an_outage_on_blue`.
