# B16: A last tap leaks, and too few strangers show it

State: fixed in part.

The project's random mixes found it. Seven to ten strangers on the way back were too few, or were put down to declared drops, so the leak read as loss.

**Fix.** `may_leak` in the [last guard](../last-guard.md): one stranger in a flow that the tap goes on seeing is enough, unless the loss is over four times the strangers' share.

**Test.** The mix `leak-false-loss-after-declared-drops-213001976`.

**Tried.** Strangers from before a tap's capture began counted too, and hid the first seconds' loss in the live fault tests.

**The second mix.** In `nat-false-loss-214003549` the way back went behind a public NAT just as the leak began. Its matches seemed to show that the leak had ended, though a miss there leaves no stranger. Rewritten flows no longer count for that (`shown_sound_at`).

**The third mix.** 553002660 did hold a sign, and so does a leak that lasts through a long outage. See [vouching](../vouching.md). Both are in `mended_mixes/a-leak-that-*`.

**Left.** Each is false loss, while an outage keeps away the packets that would show the leak. The tests are in `tests/known/test_unchecked_leaks.py`.

| Case | Test | False loss |
|---|---|---|
| The outage outlasts the probation's 60 s | The mix `b16-a-leak-outlasts-its-probation` | 118 rows |
| The lane's collector restarts, and its scout forgets | `test_b16_a_leak_stays_known_when_*` | 278 packets, and none without the restart |
| Every flow has one packet, so no probation begins | `test_b16_a_leak_that_only_flows_*` | 268 packets, and none with 20 flows |

Lifting the limit was not built. Other lanes do not end a probation, so one dead lane would hide a sound tap's scattered loss for good.
