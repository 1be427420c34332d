# miller-2: stray ESP frames from outside hide the loss of short flows

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** hidden loss. A regression from the [last guard](../../last-guard.md).
- **Promise:** P42. Plain use.
- **Shows:** at 1 in 16, 20 ESP frames beside 309 drops make 12 of the 19 sampled losses `inconclusive`, which stand for 192 packets. At 1 in 1 they hide 25 of 80, more than one each (P51). Before the guard all were found.
- **Cause:** `Carriage::excuse` (src/match/fate/loss/last_guard.cpp) lets each frame excuse a whole sample whatever the rate, in each second within reach, and takes its room from the busiest second of the window's rest.

**Test.** `tests/finds/tunnels/stray_esp_beside_short_flows.py`.

**Fix.** The fix that caused it was narrowed; see [the last guard](../../last-guard.md).

At 1 in 1 (`--all`), 25 of 80 losses stayed hidden. A gateway picks what it tunnels by hosts and service, so the guard now asks whether that conversation was away, and not the one-packet flow. All 80 are found.

**Cost.** A balancer that sends a lone packet of a busy conversation into a new tunnel of under six frames gives one false loss, as in 0.7.0.

**Later.** That holds only where outside tunnels are [declared unrelated](../../unlisted-tunnels.md), as the script now does. Elsewhere the 20 frames make all 19 sampled losses `unlisted_tunnel`.
