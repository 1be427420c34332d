# sawyer-6: while the source is blind, two flows with the same content pass for a hub's NAT (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. Real loss on a leg between sound taps is hidden, and a count is wrong.
- **Promise:** P181, and docs/routes.md: a step between healthy taps still has its loss, and its true count lies from `sent` to `sent + repeats`. One ordinary fault.
- **Shows:** two hosts send the same feed with IP IDs of 0, and hop limits of 64 and 62, through a hub with no NAT. The source's probe is off. Of 808 packets, the transit has none sent and 404 repeats. The last leg has none sent, nor its 80 drops, and a leg from the hub's way in appears. Before the fix of [carter-7](carter-7.md) every figure was exact.
- **Cause:** `renamed_in_hubs` (src/match/legs/renamed.cpp) pairs two groups of like content if all hop limits of one are below the other's. It does not ask whether each was itself seen on both sides of the hub, or arrived as it is.

**Test.** `tests/finds/nat/same_content_while_the_source_is_blind.py`.

**Fix.** Two groups are paired only if each has one hop limit at that hub. One that was seen on both sides crossed under its own name.
