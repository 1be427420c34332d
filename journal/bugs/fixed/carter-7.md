# carter-7: with a NAT at a hub and the source's tap off, the later steps vanish, and a dead carrier is `met`

State: fixed.

A model tester's record of clients found it.

- **Severity:** high: final rows give traffic as none, and a total outage is `met` at 100% coverage and availability. It takes one ordinary fault. 0.7.0 has it too.
- **Promise:** P181, P202, P203, P279, P126, and docs/routes.md#where-a-packet-was-lost: with an end blind, "a step between healthy taps still has its loss".
- **Shows:** ops and north talk through a hub with a declared NAT. While ops's hand-off is off, the transit and the last leg towards north have no row and no reason, though 1,300 packets cross them and all of the hub's and north's taps are healthy. The hub's drops and a 4 s outage of the last leg are in none of their rows. That carrier's final line is `met`. A firewall at the hub that only renumbers TCP does the same (`--firewall`). With neither, the steps have their rows. With traffic one way only, the transit is unknown, as `not_capturing`. The other direction loses its last leg likewise while north's hand-off is off. Beside a multicast group, the rows are short with no reason.
- **Cause (likely; read, and it needs both the NAT and the answers):** `Itinerary::began_at_a_hub` (src/match/legs/itinerary.cpp). With no sighting at the source, the hub's coming and going have other names and are not joined, so neither `crosses`. `lives_there` then takes the sender for a host that has moved to the hub, from the answers to it, and `trace` gives such packets no journey.

**Test.** `tests/finds/nat/hub_nat_with_the_source_off.py`.

**Fix.** The cause was as read. A coming and a going with the same content are now a crossing, and so no sign of a resident (`renamed_in_hubs`). While the source is blind they are also joined into one journey. The test in CI is `test_a_hubs_nat_hides_no_outage_*` in `test_hub_blame.py`.

**Failed attempt.** With only the first half the rows came back, but as `repeats`, and the hub's taps were accused of missing packets.

**Cost.** What the hub itself drops meanwhile is unknown, as are the first seconds of the last leg's outage.
