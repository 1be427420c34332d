# carter-9: on a thin link, a path with a group has too few `packets` and `bytes`

State: fixed.

A model tester's record of clients found it, and the cause was read in the code.

- **Severity:** medium to low: a wrong count in final rows, in plain use. Metrics and IPFIX's countedPackets take it over. 0.7.0 has it too.
- **Promise:** P218: they "count all that `from` saw", or are null.
- **Shows:** sites on 20 Mb/s links send unicast and multicast under `auto`. In 20 s, about 45 rows have too few packets, such as 20 of 35, and no reason. With no multicast every count is right or null.
- **Cause:** when the budget has no room for every direction, `count` (src/batch/slicer.cpp) leaves some uncounted and clears `counts_every_direction`. A lane's block is merged from its unicast slice and its groups' (src/batch/multicast.cpp), and has a count if any of them had. `traffic_at` (src/match/rows/tally.cpp) heeds the flag only for a block with no count at all.
- **Elsewhere (read):** `count` opens a refused direction's slice for a later large frame, so that slice lacks the frames before it.

**Test.** `tests/finds/multicast/packet_counts_on_a_thin_link.py`.

**Fix.** A source's row has no `packets` or `bytes` in a second that its probe did not count whole, if the destination receives a group (`group_counts.cpp`). The slicer now opens the slices of large frames before it counts.

**Cost.** Such a second has no count even if the path's own parts were all counted, since a batch does not say which it left out.

`test_group_counts.py` fails without it. No earlier test had a group on a link too thin to count every direction.
