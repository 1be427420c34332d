# rates-1: ICMP errors that crossed a declared NAT were lost

State: fixed as found. The errors are unknown, and not yet delivered.

Found by a model tester. All 30 "port unreachable" messages through a Linux masquerade were lost.

**Cause.** A NAT translates the header that an error quotes, and that is in the core. The error arrives as a stranger of another flow, and sampling draws for it afresh.

**Fix.** A missing ICMP packet is `inconclusive` if an ICMP stranger came when it was due. Where sampling may have passed over the stranger, it is enough that its subnet is translated, its flow has no match and the path works.

**Cost.** On a sampled, busy path, lost pings through a NAT are unknown if none of their flow arrives in the window. A record does not tell an echo from an error.

**Test.** `test_icmp_errors_whose_quotes_a_nat_translates_are_not_lost`.

**Still open.** On such a path, errors are still lost if their flow also has pings that arrive, or if no pair shows the NAT. Taking the quoted addresses, ports and checksums out of the core would end that, and deliver the errors. It waits for the next change of the digest.
