# Another receiver's copy is lost, where a second site sends to the group

State: fixed.

Found by `tests/system/random_ways.py`, seed 900873, with named circuits. In an outage before a hub, `wan` had 214 false losses on a circuit to a third site.

**Cause.** The hand-off in use had the group only from the other site. That counted as the group going on, so the idle circuit's tap, which knew the way, was not read.

**Fix.** Only this site's channel counts for that (`GroupWays::takers_among`).

**Test.** That seed, in `tests/system/test_ways.py`.
