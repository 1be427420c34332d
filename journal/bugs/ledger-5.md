# ledger-5: a prefix that was added while the sender was cut off gave short rows with no reason

State: fixed.

A model tester found it, on real processes. The row lacked the new subnet's packets, and where it gave a reason it named the far probe.

**Cause and fix.** See [ledger-4](ledger-4.md), which has the test. The row now says that the outdated probe was blind.

**Left.** A fingerprint covers all sites' prefixes. So while one end lacks any such change, its losses are unknown with `settings_differ` on its other lanes too, and
those rows name the far probe. Taking two known versions' fingerprints as alike would also excuse a wrong hash secret, and give false loss. It would take a second fingerprint without the prefixes, which was not built
(`test_ledger_5_a_probe_that_lacks_a_third_sites_prefix_hides_no_loss`).

**Tried, and undone.** The packets that match in spite of the fingerprints were taken as evidence that the far end would have listed a missing one: its hosts had to be in flows that match, at equal rates, with no stranger.
In 300 mixes on a build patched to give each site its own fingerprint, the owed losses found rose from 4.7% to 93.8%, and 1,174 mixes had no new false loss. But a model tester found false loss in four ways:
[fresh13-1](fresh13-1.md), [fresh13-2](fresh13-2.md), [fresh13-3](fresh13-3.md) and [fresh13-5](fresh13-5.md). Matches cannot show what a fingerprint's difference is.

**Seen on the way.** With each site's fingerprint patched, 10 of the 300 mixes count false duplicates, with that rule and without. That was not traced.
