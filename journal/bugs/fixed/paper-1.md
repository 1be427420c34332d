# paper-1: One packet on another carrier let that carrier's window erase a real outage

State: fixed.

A model tester found it. It came from [office-10](office-10.md)'s fix, which took a path's carriers from the sum of the whole period.

**Fix.** A window takes a path's dead seconds only if all that arrived around that window came by its carrier. It costs a query for each such window.

**Test.** `test_one_late_packet_on_red_neither_excuses_nor_shares_an_outage_on_blue`.
