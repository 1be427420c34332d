# assayer-21: a dead leg counts as available, and is `met`, while other traffic of its path takes another hub

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. A wrong final report, at the default rate, after one ordinary fault. It needs no copies.
- **Promise:** P66, P67, P184.
- **Shows:** a flow of 5 packets a second goes over Red through h, and a busy one over Blue through g, on named circuits. One of Red's legs is dead for 20 s of 60. `wan` has 40 available seconds, and the leg 52 to 59. Red's report gives it at least 85 to 98%, and `met`, where the truth is 61.5%. If Red has the busy flow and Blue the slow one, 13 seconds that lost every sample are available, and one outage counts as seven. With one hub that sends two slow flows on by different carriers, the dead leg has 57 available seconds. If it sends a slow group to one receiver by each, it has 55, and the suspected outage names the other receiver's carrier too. The script lacks these two layouts.
- **Cause:** `PassingCounts::place` (src/match/legs/counts.cpp) gives each source hand-off's finding about unsampled packets to every hub's probe, and the last one wins. It also takes one `furthest` probe for the whole path. So Blue's `passed` lands on Red's legs, and Red's `vanished` does not.

**Fix.** What `wan` finds at one of the source's hand-offs goes only to the hubs that it leads to. One of a hub's several exits is not available unless a probe to which it leads had packets.

**Test.** `tests/finds/reports/dead_leg_beside_another_hub.py`.

The last rule has no test of its own.
