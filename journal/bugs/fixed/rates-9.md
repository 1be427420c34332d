# rates-9: under `auto`, what a NAT's helper edits was lost

State: fixed.

Found by a model tester. 5 to 10 of 20 edited FTP commands were lost.

**Cause.** On a lane with rewriting, the ledger dropped every stranger beyond the even sample, but kept the missing packets beyond it.

**Fix.** A stranger of a flow whose near name is known stays if that flow's own rate keeps it.

**Cost.** None known.

**Test.** `test_segments_that_a_nats_helper_edits_are_not_lost_beside_thinned_flows`.
