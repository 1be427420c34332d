# courier-6: a site that returns on a slower link begins its catch-up at the old link's rate

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low: one burst on each return.
- **Promise:** P13, P82. One ordinary fault and an `apply`.
- **Shows:** a site is cut off, and `link_mbps` is lowered from 2,000 to 20 meanwhile. On three returns, reports took 1.3%, 2.1% and 5.3% of the link in the busiest 100 ms. If the file is applied before the cut, they take 0.75%. The link had no delay, and a real round trip should make it worse.
- **Cause:** `Uplink::begin_using` (src/probe/uplink/failover.cpp) sends the backlog at the saved file's budget, before the probe has fetched the directory that the pong announces.

**Tried.** A probe with a backlog sent no report while it fetched a directory. The three returns then took 1.01, 1.05 and 1.29%, which still breaks the promise.
Probably what is left is sent before the first pong, since a probe reports right behind its hello. `overload` seed 2 was also late with it, so it was not kept.
A whole fix would have the collector's banner name the directory, or cost every return a round trip.

**Test.** `tests/finds/probes/catch_up_on_a_slower_link.py`.
