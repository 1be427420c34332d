# added-collector: a probe that is cut off while a collector is added in a site has its loss unknown

State: open.

A model tester saw it in the code, and it then showed on real processes. With the collectors in one site's prefixes, 16 spooled seconds had 0 lost and 395 unknown, with
`settings_differ`. With the collectors in no site, the same 395 were lost. Deliveries were the same in both.

**Cause.** No probe samples a collector's traffic, so the addresses of those that lie in a site are part of the fingerprint. It is the same mistake as what is left of
[ledger-5](ledger-5.md): one fingerprint stands for all flows, though the two ends differ on only a few.

**Tried, and undone.** Judging the lane by the packets that match ([ledger-5](ledger-5.md)) found this loss, but gave false loss where the settings differ in other ways.

Leaving the addresses out of the fingerprint would make false loss of the new collector's traffic, which one end samples and the other does not. A right fix has the
batch say which addresses it left out, which is a change of format.

**Test.** `test_added_collector_a_probe_that_has_not_heard_of_it_hides_no_loss` is expected to fail. It passes with the collectors in no site.
