# default-route: traffic that leaves by a local internet exit is billed to a carrier

State: fixed.

A model tester found it, with real kernel traffic.

- **Shows:** a site lists `0.0.0.0/0`, so that calls which reach the internet through it are measured. A branch has an exit of its own. Its packets to the internet were 8.9% of final loss, and its carrier was `breached`.
- **Cause:** the longest prefix gave those packets a destination site, and nothing asked whether they were bound there.

**Fix.** A packet that only a default route covers is `default_route`, unless its hosts and service crossed both before and after it (`src/match/fate/loss/default_routes.cpp`). `check` notes such a route.
The tester's run now has 1,200 unknown packets and none lost. Halves such as `128.0.0.0/1`, and `2000::/3`, count too.

| Option | Why not |
|---|---|
| Believe a circuit with two ends | The tester's circuit had two, and its carrier took the packets off it |
| Believe a flow that crossed before | A branch that fails over to its own exit gives just that |
| Leave such packets out of `sent` | An outage of them would then be no traffic |

**Cost.** An outage of over a few seconds is unknown for the flows that only the default route covers. Listing their prefix gives it back. A carrier's line is `inconclusive` while it has many such packets.

**Test.** `tests/system/test_default_routes.py`.
