# rigger-1: a watch with loss in a tunnel is still `met` if the edge taps name no clock

State: fixed.

A model tester found it, in a variation of the fix in [B142](../B142.md). It shows before that fix too.

- **Severity:** medium, a wrong verdict.
- **Promise:** P126, P217. No fault but the loss.
- **Shows:** 100 of a watch's 1,100 packets run in a tunnel between the sites' own addresses, and 50 are lost. The limit is 1%. The line is `met` at 100% coverage. With declared clocks at the edges it is `inconclusive` at 91%.
- **Cause:** `unseen_of_a_watch` (src/reports/sla/line_set.cpp) takes all of such a watch's packets for untimed. `WanSight::inferred` then drops any shortfall under four times the root of the count, even at 1 in 1. That fits the runs: 100 of 1,100 and 430 of 15,430 are missed, and 200 of 1,200 are not.

**Test.** `tests/finds/reports/watch_loses_in_a_tunnel.py`.

**Fix.** The packets that `egress` left unknown count against the watch's coverage too, up to what `wan` falls short by. Those that the tunnel lost are among them. The line is now `inconclusive` at 95%.
The test in CI is in `tests/system/test_tunnelled_watch.py`.

**Not chosen.** Counting every shortfall at 1 in 1 would take the packets in flight at a period's ends for unseen ones. So with no clock, a few that the tunnel delivered still count as covered.
