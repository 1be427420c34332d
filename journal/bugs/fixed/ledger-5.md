# ledger-5: a prefix that was added while the sender was cut off gave short rows with no reason

State: fixed.

A model tester found it, on real processes. The row lacked the new subnet's packets, and where it gave a reason it named the far probe.

**Cause and fix.** See [ledger-4](ledger-4.md), which has the test. The row now says that the outdated probe was blind.

**Other lanes (B79).** A fingerprint covers all sites' prefixes, so a probe that lacked any such change hid the loss of all its lanes. From level 2 on, a batch also has a fingerprint without the sites.
Two sites' batches are alike if those agree, both follow kept versions, and neither version is wrong about the lane's own sites. `tests/system/test_missed_applies.py` has both sides of that.
The first draft lacked the last condition. A near probe's blindness excuses nothing, so packets that it alone took for the lane's would have been lost.

**Left.** A probe that has never reached a collector runs at level 1 on its own file, and its losses are still `settings_differ` (`test_ledger_5_a_probe_that_lacks_a_third_sites_prefix_hides_no_loss`).
So are those of a lane while one site's probes differ among themselves.

**Tried, and undone.** The packets that match in spite of the fingerprints were taken as evidence that the far end would have listed a missing one: its hosts had to be in flows that match, at equal rates, with no stranger.
In 300 mixes on a build patched to give each site its own fingerprint, the owed losses found rose from 4.7% to 93.8%, and 1,174 mixes had no new false loss. But a model tester found false loss in four ways:
[fresh13-1](fresh13-1.md), [fresh13-2](fresh13-2.md), [fresh13-3](fresh13-3.md) and [fresh13-5](fresh13-5.md). Matches cannot show what a fingerprint's difference is.

**Seen on the way.** With each site's fingerprint patched, 10 of the 300 mixes count false duplicates, with that rule and without. That is [B47](B47.md).
