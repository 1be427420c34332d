# chaos-13: Under `auto`, a hub that receives a group and sends it on counts it twice in `packets`

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer, in final rows. Plain use.** P218, P2; docs/routes.md#several-carriers.
- **Trigger:** that layout, on a link where `auto` thins. A fixed 1 in 16 is right.
- **Expected:** `ingress` rows only from the hand-off that brings the group.
- **Got:** each second also has a row from the exit, with `sent` 0 and the group's `packets` and `bytes`. The rows count 8,619 packets, of 5,303.
- **Repeats:** 2 of 2, and in the load runs with that layout.
- **Cause (read):** `probes_that_had_samples` (src/match/segment.cpp:74) gives a row to every probe with a thinned block, and the row then takes that probe's counts. A row that the exit gets for being blind has them too, at any rate.
- **Rule:** counts leave out the same copies as samples do.
- **Elsewhere:** `path_packets_total` and IPFIX's `countedPackets` come from these entries. Overload thins too.

**Fix.** A row has no `packets` or `bytes` if its probe is seen to have copies for other receivers.

**Test.** `tests/finds/multicast/forwarding_hub_counts_once_under_auto.py`.
