# An outage before a hub reads as a leave, after the receiver has changed circuits

State: fixed.

Found by `tests/system/random_ways.py`: seeds 50498, 50539 and 70104, and 60018 with a low TTL. From 3 s into the outage, `wan` had `left_group`, `inconclusive` or `ttl_expired` in place of loss.

**Cause.** The receiver had pruned one circuit from the hub and joined another. With nothing for the hub to send, the new circuit counted as idle, so its tap's join and hop limit were not read. Only the prune was.

**Fix.** `standbys_to_hear` (src/match/ways/signs.cpp) reads the ends of idle circuits from hubs after a router's prune. After the hosts' leave it still reads none, which keeps [proofer-4](proofer-4.md) fixed.

**Test.** Those seeds, in `tests/system/test_ways.py`.

**Cost.** After a prune with no host's leave, a path's seconds wait for such a probe until it reports or is retired.
