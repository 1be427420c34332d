# lanes-3: Local clients of the same servers hid half of a black hole

State: fixed.

Found by a model tester. The fix of [wires-4](wires-4.md) caused it: local frames to a server counted as the lane's packets behind a NAT, and nearly every server has some.

**Fix.** A translated flow is either answered, which leaves strangers on the way back, or it is not, which the probe can see ([lanes-10](lanes-10.md)). So local frames to a server stop counting once 20 packets
are missing without such strangers. At a site with hand-offs they count only if a missing packet reached those. The script's four faults now hide no loss.

**Cost.** Batches that were made before this fix do not mark one-way traffic, so wires-4's false loss is back for them.

**No fix** for fewer than 20 missing samples in 5 s, to servers with local clients and in flows that do not get through. They stay `inconclusive`, since a thin translated flow whose answers are lost gives the same captures
(`test_a_thin_cut_flow_and_a_translated_one_give_the_same_captures`).

**Test.** `test_local_clients_of_its_servers_hide_no_black_hole`.
