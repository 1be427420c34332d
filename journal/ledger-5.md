# ledger-5: a prefix that was added while the sender was cut off gave short rows with no reason

State: fixed.

A model tester found it, on real processes. The row lacked the new subnet's packets, and where it gave a reason it named the far probe.

**Cause and fix.** See [ledger-4](ledger-4.md), which has the test. The row now says that the outdated probe was blind.

**Other lanes.** A fingerprint covers all sites' prefixes. So while one end lacked any such change, its losses were unknown with `settings_differ` on its other lanes too.
Taking two known versions' fingerprints as alike would also excuse a wrong hash secret, and give false loss. A second fingerprint would be a change of format.

The packets that match are now the evidence (`CommonGround`, and "Other settings" in `docs/matching.md`). That also narrows [added-collector](added-collector.md) and [probes-15](probes-15.md).

| A patched build in which | Mixes | Owed losses found | Mixes with more false loss than under equal settings |
|---|---|---|---|
| Each site has its own fingerprint, before | 300 | 4.7% | 0 |
| The same, after | 300 | 93.8% | 0 |
| Every other site hashes 62 bytes, after | 300 | 33.1% | 0 |

**Wrong guesses.** Sparing the packets was not enough. The ledger drops all strangers where fingerprints differ, so no rule would have seen a leak or a middlebox. The window now takes such ends as alike.
It must do so before the first ledger: in 2 of 600 further mixes, a far tap's silence had passed for a pause, and gave false loss.
With that mended, and twins left out, 1,174 mixes had no false loss but that of two which have it under equal settings too. The table is from before those two changes.

**Cost.** A second with a missing packet on such a lane builds a ledger, may read 4 s further back, and waits for the far site's other stage.

**Left.** Loss stays `settings_differ`, and names the far probe, where nothing of its hosts matches in the window, as in a long outage. So it does on a lane that carries a changed watch, and on a sampled lane of short packets.
A wrong secret gives the same batches as that outage but for the far probe's other lanes, so it takes the second fingerprint (`test_ledger_5_a_probe_that_lacks_a_third_sites_prefix_hides_no_outage`).

**Seen on the way.** With each site's fingerprint patched, 10 of the 300 mixes count false duplicates, both before and after. That was not traced.

**Tests.** `CommonGround.*`, `test_a_probe_that_lacks_a_third_sites_prefix_hides_no_loss`.
