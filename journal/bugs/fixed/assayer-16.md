# assayer-16: a hub's firewall that raises TTLs turns its steps round, and bills the wrong carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss on a carrier, and degraded delays with no fault.
- **Promise:** P74, P178, P184, P190.
- **Shows:** a hub forwards from Red to Blue, on named circuits with declared clocks, and raises the TTL. The steps then run from its Blue tap to its Red one. All 1,000 packets that Blue drops are lost on a leg of Red's. The steps' delays are degraded, and warnings accuse the good clocks and the circuits. A carrier that raises TTLs between two hubs does the like.
- **Cause:** a hub's sightings are ordered by hop limit (`sort_by_hops`, src/match/legs), even where both the circuits and the clocks rule that order out. docs/limits.md has such a firewall only for `analyze` with no network file.

**Test.** `tests/finds/hubs/firewall_raises_ttls.py`.

**Fix.** Where the circuits and the clocks both put a hub's two sightings in the other order, that order holds. Nor does such a packet accuse the hub's clocks.

That now holds for several hubs too, and for carriers' names where the clocks are sure (`tests/system/test_hub_order.py`). On one unnamed carrier nothing contradicts the hop limit: see [sifter-2](sifter-2.md).
