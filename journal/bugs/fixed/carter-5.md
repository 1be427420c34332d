# carter-5: a hub's restart puts a group on a carrier that it never took, and the path leaves its carrier's report

State: fixed.

A model tester's record of clients found it.

- **Severity:** high to medium: a final row is untrue, and a real breach turns `inconclusive` for the whole period of a report. It takes one ordinary fault. 0.7.0 has it too.
- **Promise:** P128, P184, P126, and docs/results.md#carriers: `other_carriers` "appears when the packets also crossed another carrier".
- **Shows:** a hub receives a group over Red, and sends it on over Blue. Both of its hand-offs restart, and Blue's is back up to 0.6 s sooner. That second's final `wan` and `leg` have `hub-blue` in `to`, and the leg has `other_carriers` Blue. Red later fails for 4 s. Red's report then has no line for the path, one shared path, and an `inconclusive` total. If only Red's hand-off restarts, the line is there and `breached`. One second is enough for a month's report.
- **Cause (read; the control agrees):** `Follower::doubt_first_arrivals` (src/match/fate/follow.cpp) clears `packet.arrival` for a packet that arrives just after a far tap's blindness, and leaves `packet.to`. `OnwardCopies::discount_lone_ones` (src/match/fate/twins/onward.cpp) runs later, and knows a going only by `packet.arrival`. So the exit stays in `to`.

**Test.** `tests/finds/multicast/hub_restarts.py`.

**Fix.** The cause was as read. `discount_lone_ones` now knows such a packet by its key, whatever became of its arrival. The test in CI is `test_a_hubs_way_out_is_no_end_*` in `test_hub_blame.py`.
