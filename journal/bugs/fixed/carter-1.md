# carter-1: while a hub's way in is late, a group's `wan` is timed to the hub's exit, within 42 µs

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a wrong answer in provisional rows, for as long as one ordinary fault lasts. 0.7.0 has it too.
- **Promise:** P69, P7, P6, P2, and docs/routes.md#several-carriers: "A packet that only the other one saw is in no `ingress` row, and has no delay in `wan`". It is what is left of [chaos-3](chaos-3.md), whose report named it.
- **Shows:** a hub receives a group over Red, and sends it on over Blue 5 ms later. Its Red probe is cut off. The `wan` to the hub then has 33.1 ms, with a bound of 41.6 µs and `degraded` false, where the truth is 28.1 ms. The exit also gets `ingress` rows with about 200 packets delivered, which vanish when the seconds turn final.
- **Cause:** `OnwardCopies::finds_goings` (src/match/fate/twins/onward.cpp) asks for another way in only among `window.blindness`. A hand-off that has yet to report is not in that, so the exit's sightings pass for arrivals. The fix of chaos-3 counts a late probe as blind only in src/match/legs/itinerary.cpp.

**Test.** `tests/finds/multicast/hubs_way_in_is_late.py`.

**Fix.** A hand-off that the verdict awaits counts as a blind way in. Where the carriers do not tell the sides apart, the packets are pending in `ingress`. The test in CI is `test_a_groups_provisional_rows_*` in `test_hub_blame.py`.
