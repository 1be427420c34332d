# assayer-15: where the far site has only an edge, a dead carrier's copies are the other's duplicates

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. An outage reads as no traffic.
- **Promise:** P47, P58; docs/identical-packets.md#two-carriers says that such copies are unknown unless all or none arrive.
- **Shows:** every packet goes over Red and Blue, and Red dies in both directions. After about a second it has no `wan` rows. Its 1,500 dropped copies are Blue's `duplicates`, and no row has a reason or a repeat.
- **Cause:** `Carriers::split_by_count` (src/match/fate/twins/carriers.cpp) parts the copies only if both are seen to arrive in the same window. Otherwise it takes them for one packet, where named carriers give a repeat.

**Fix.** If the packets that come back each pass one of the source's taps, a packet that left by both and arrived once is unknown on one carrier, and a repeat on the other.

**Test.** `tests/finds/copies/far_site_has_only_an_edge.py`.

**Cost.** The working carrier has no deliveries or delay in `wan` meanwhile, since nothing shows which it is.
