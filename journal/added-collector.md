# added-collector: a probe that is cut off while a collector is added in a site has its loss unknown

State: fixed.

A model tester saw it in the code, and it then showed on real processes. With the collectors in one site's prefixes, 16 spooled seconds had 0 lost and 395 unknown, with
`settings_differ`. With the collectors in no site, the same 395 were lost. Deliveries were the same in both.

**Cause.** No probe samples a collector's traffic, so the addresses of those that lie in a site are part of the fingerprint. It is the same mistake as what is left of
[ledger-5](ledger-5.md): one fingerprint stands for all flows, though the two ends differ on only a few.

**Fix.** Leaving the addresses out of the fingerprint would make false loss of the new collector's traffic, which one end samples and the other does not. Instead a packet is judged as usual if its hosts, and for TCP its server's
port, are in flows that match. A collector's never are. [ledger-5](ledger-5.md) has the measurements and the cost.

**Left.** What is left of ledger-5, above all a long outage. The new collector's own traffic is unknown.

**Tests.** `test_a_probe_that_has_not_heard_of_a_new_collector_hides_no_loss`, `CommonGround.WhatTheFarEndMayLeaveOutIsNotLost`.
