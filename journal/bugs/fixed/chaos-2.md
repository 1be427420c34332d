# chaos-2: an outage towards a site behind a NAT was `address_moved`

State: fixed.

Found by a model tester. None of 1,425 dropped packets was lost, and the report listed no outage.

**Cause.** Probes count packets by subnet, under the addresses that they see. The far tap never saw the public address leave, so all answers from it seemed to come from elsewhere.
The way back was paired only if the way out had a pair, which an outage rules out.

**Fix.** The way back is paired whenever the way out has records. `far_volumes` counts each paired sample under its near name too, before any rule reads the counts.

**Cost.** One more search for pairs in each verdict. Its time was not measured.

**Test.** `test_an_outage_is_loss_while_the_way_back_goes_on_through_a_nat`.

**Limit.** Names are learnt from pairs in the window. A translated subnet with no sampled answer can still be `address_moved`.
