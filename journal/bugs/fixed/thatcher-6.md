# thatcher-6: `ingress` loses every packet while the probe of the faster of two carriers is off

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. 100% false loss with no reason, for as long as a probe is off or retired. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P49, P58. One ordinary fault.
- **Shows:** every packet takes Red, in 10 ms, and Blue, in 40 ms, and both copies pass the far edge. From 2 s after Red's far capture ends, every packet is lost in `ingress`, though the edge sees it twice. So it is before that capture begins. If the tap is merely silent, they are unknown.
- **Cause:** the edge's first sighting, of Red's copy, comes before Blue's hand-off sees the packet, and the second counts as its duplicate. `Follower::doubt_unseen_copies` (src/match/fate/follow.cpp) guards against that only if the other hand-off `drops_frames` or is `tap_silent`, and not if it is `not_capturing`.

**Fix.** Any blindness of another hand-off counts, whatever its reason, and however far apart the copies left.

**Why the checks missed it.** Their copies met silent taps, but no probe that was off. The new test tries each hand-off, off and silent, with and without edges and a queue. It found two more cases of false loss with a queue of 30 ms, in `ingress` and in `end_to_end`, which are fixed too.

**Cost.** While a far probe is off or retired, `ingress` does not time packets that took several carriers, as was already so beside a silent tap.

**Tests.** `tests/system/test_copies_beside_blind_taps.py`, and `tests/finds/copies/faster_carriers_probe_is_off.py`.
