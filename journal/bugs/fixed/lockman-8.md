# lockman-8: under overload a healthy tap is called leaky, and a carrier's loss turns unknown

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: real loss is hidden, and an incident is invented.
- **Promise:** P42, P47, P246, P277. One ordinary fault: overload.
- **Shows:** a site has two edges and one hand-off, and its WAN loses 10%. While the overloaded collector has probes keep 1 in 2, many `wan` rows say `tap_missed_packets` of the healthy hand-off. A fifth to a half of the loss is unknown, and a `blind_tap` incident is listed. With one edge and two hand-offs the edge is blamed, and a whole outage was unknown in `end_to_end`.
- **Cause:** `covers` (src/match/input/hop_audit.cpp) takes a list of hop samples to be complete if `header.records <= listed.size()` and `header.shed_bits[0] == 0`. But the list is chosen before thinning and cut at 16, `records` is counted after thinning, and `thin_slice` leaves the header's `shed_bits` at 0. So what the other stage lists beyond the cut counts as missed. `may_hold_inbound` (src/clock/hops.cpp) makes the same test.

**Test.** `tests/finds/sampling/overload_calls_no_tap_leaky.py`.

**Fix.** From level 2 the probe says for each direction whether its list is whole. Below that, a list of 16 never counts as whole. Both readers now ask one function.

**Left.** Below level 2, on a link so thin that lists are cut at under 16, it is as before.
