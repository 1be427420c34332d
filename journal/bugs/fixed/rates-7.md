# rates-7: one message to many hosts counts as many independent samples

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer (range, and untrue reason). Plain use.** P65, P47, P210.
- **Trigger:** a server sends each UDP message to 50 hosts, and 5% of those bursts are lost.
- **Got:** with IPv6 at 1 in 16, the path's 95% range misses the truth in 36 of 37 seconds. With IPv4 under `auto` it misses in 17 to 22, and 10 to 16 others have a reason, which in `analyze` was `over_budget`.
- **Repeated:** 4 of 4, and in `analyze`.
- **Cause (read):** the 50 have one core, so they are kept together. Companions are counted only within a flow (`companions.cpp:18`).
- **Rule:** samples that were selected together are companions in the path's row, whatever their flows.
- **Elsewhere:** a watch's sum.

**Fix.** Paths and classes count a block's even samples by core, whatever their flows. The range now misses in 3 of 37 seconds with IPv4, and 4 with IPv6.

**Cost.** One table look-up for each record that is joined, and two sorts for a block that repeats a core. It was not timed.

**Test.** `tests/finds/sampling/one_message_to_many_hosts.py`. `test_one_message_to_many_hosts_widens_the_paths_range`.

**Second fix.** A watch's sum adds up its flows' rows, so it lacked companions in other flows, and a report said `met` of 52 draws. A watched flow's row now counts its companions in all watched flows. That widens the flow's own range more than it needs, but changes no format. The test is `test_one_message_to_many_hosts_widens_the_range_of_their_watch`.

**Limit.** Under `auto`, 9 of the 37 seconds still have `over_budget`, since they got far too few samples.
