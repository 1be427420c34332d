# thatcher-13: a group that comes over two circuits is lost in `end_to_end` while the delivering one's far probe is off

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss. It is mason-13 for multicast. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P58. One ordinary fault.
- **Shows:** a receiver takes a group by Blue and by Red, on named circuits. Blue drops a tenth, and Red delivers all. From 3 s after Red's far probe stops, all 62 of Blue's drops are lost in `end_to_end`. With no `circuit` names none is.
- **Cause:** not traced in full. A probe that is off shows no sign of the group, so Red's copy seems to be another receiver's, and is left out (`Follower::own_copies`, src/match/fate/follow.cpp). `Suspects::excuse` (src/match/fate/loss/loss.cpp) then heeds only blindness within reach of Blue.

**Test.** `tests/finds/multicast/delivering_circuits_probe_is_off.py`.

**Fix.** The cause was as read. In `end_to_end`, a hand-off whose probe is off counts as taking a missing packet, so its copy stays and its blindness excuses the loss.

**Cost.** While such a probe is off or retired, a drop is unknown in `end_to_end` if the source also sent the packet its way. `wan` keeps the loss.
