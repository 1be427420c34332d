# rates-1: ICMP errors that crossed a declared NAT were lost

State: fixed at level 2. At level 1 the errors are unknown.

Found by a model tester. All 30 "port unreachable" messages through a Linux masquerade were lost.

**Cause.** A NAT translates the header that an error quotes, and that is in the core. The error arrives as a stranger of another flow, and sampling draws for it afresh.

**Fix.** A missing ICMP packet is `inconclusive` if an ICMP stranger came when it was due. Where sampling may have passed over the stranger, it is enough that its subnet is translated, its flow has no match and the path works.

**Cost.** On a sampled, busy path, lost pings through a NAT are unknown if none of their flow arrives in the window. A record does not tell an echo from an error.

**Test.** `test_icmp_errors_whose_quotes_a_nat_translates_are_not_lost`.

**Second fix.** The first still lost errors whose flow also had pings that arrived, or where no pair showed the NAT. From level 2 an error's core lacks the quoted addresses, ports, checksums and TCP numbers (`packet/quotes.cpp`).
The errors are then paired and timed, and the first fix and its cost apply only to batches of level 1. [Why the fingerprint did not simply change](../hashing-errors-by-level.md).

**Its tests.** The same test now asks for delivery. Also `test_pings_that_a_nats_site_never_gets_are_lost_though_the_path_is_sampled` and `MixedLevels.MakeOnlyMissingIcmpUnknown`.
