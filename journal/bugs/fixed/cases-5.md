# cases-5: a client behind a carrier's NAT hid an outage of other hosts

State: fixed.

Found by a model tester. All 1,200 dropped packets of an untranslated flow were `address_moved`.

**Cause.** The far tap saw the client's packets and their answers on no lane, so it counted neither. The server's subnet then seemed to get nothing, and to answer from elsewhere.

**Fix.** A traced packet counts as a match of its subnet, and in the far stage's volumes at its rate. A traced answer is no sign of a move.

**Cost.** Traces are searched for the unmatched samples of a window that has a silent subnet.

**Test.** `test_a_client_behind_a_carriers_nat_hides_no_outage_of_its_servers_neighbour`, and the `carrier` cases of chaos-2's test.

**Failed attempt.** Leaving out only the answers that had a trace was not enough. Witnesses have none, and those of a window's first answers lie before it.
