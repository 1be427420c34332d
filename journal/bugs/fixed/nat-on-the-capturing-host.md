# nat-on-the-capturing-host: a tap that sees both sides of a NAT counts each packet twice, and loses one

State: fixed.

A model tester found it with `tcpdump -i any` in mind. Of 3,000 packets 97 were dropped, and the rows had 6,000 sent and 3,097 lost.

**Fix.** The probe [gives the second sighting the first one's flow](../../nat-on-the-capturing-host.md).

**Test.** `test_a_packet_that_a_tap_sees_on_both_sides_of_a_nat_counts_once`.
