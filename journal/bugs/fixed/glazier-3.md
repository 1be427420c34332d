# glazier-3: IPFIX counts a multicast flow by a receiver that had only part of it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium: a wrong answer in plain use.
- **Promise:** P223, P120.
- **Shows:** b receives all 1,756 packets of a group, and a is made a receiver halfway. In `export --step all`, a's record has a packetDeltaCount of 855, and b's has none. Before the fix of [outlets-5](outlets-5.md) each record had its own count, so the sum was too high instead.
- **Cause:** `GroupCounts::is_counted_elsewhere` (src/api/export/group_counts.h) takes all receivers' rows of one time to cover the same packets.

**Test.** `tests/finds/exports/receiver_had_part_of_a_group.py`.

**Fix.** Each receiver's record carries the packets by which it exceeds those before it, so the counts add up to the largest.

**Left.** Two receivers that had different parts of one step count as the larger part. Rows do not say which packets they share. The default step of a second leaves little room for that.

**The rest.** An export of sums now reads the groups' seconds, and adds up their shares (`GroupSums`). Where only minutes or hours are left it warns. The tests are `GroupSums.*` and `test_an_export_of_sums_counts_a_group_whose_receivers_had_different_parts`.
