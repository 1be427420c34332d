# ledger-5: a prefix that was added while the sender was cut off gave short rows with no reason

State: fixed.

A model tester found it, on real processes. The row lacked the new subnet's packets, and where it gave a reason it named the far probe.

**Cause and fix.** See [ledger-4](ledger-4.md), which has the test. The row now says that the outdated probe was blind.

**Left.** A fingerprint covers all sites' prefixes. So while one end lacks any such change, its losses are unknown with `settings_differ` on its other lanes too, and
those rows name the far probe. Taking two known versions' fingerprints as alike would also excuse a wrong hash secret, and give false loss. It would take a second fingerprint without the prefixes, which was not built
(`test_ledger_5_a_probe_that_lacks_a_third_sites_prefix_hides_no_loss`).
