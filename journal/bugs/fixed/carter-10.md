# carter-10: on a thin link, a hub that receives a group and sends it on still counts it twice in `packets`

State: fixed.

A model tester found it.

- **Severity:** low: a wrong count in final rows, in plain use.
- **Promise:** P218, P2, and docs/routes.md#several-carriers. It is what is left of [chaos-13](chaos-13.md).
- **Shows:** under `auto` on 30 Mb/s links, a group comes to a hub by Red and goes on by Blue. In 5 to 8 of 34 seconds, the exit has an `ingress` row with the group's `packets` and no reason. On fast links it has none.
- **Cause (likely; read):** the fix of chaos-13 drops the count only if the probe is seen to have another receiver's copies, which takes a sample of the group at both hand-offs. At 1 in 128 many seconds have none, and `probes_that_had_samples` (src/match/segment.cpp) gives the exit its row for a thinned block.

**Test.** `tests/finds/multicast/forwarding_hub_counts_once_on_a_thin_link.py`.

**Fix.** While a hub that may send a group on is thinned, a hand-off's `ingress` row has a count only if it had a sample of a group that the other hand-offs would have kept too. A first version took any sample, and the script still failed in one run of two.

**Cost.** The hand-off that brings the group then often has no count either: in 3 to 6 of 6 seconds on links of 15 to 30 Mb/s.

`test_group_counts.py` fails without it.
