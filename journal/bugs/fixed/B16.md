# B16: A last tap leaks, and too few strangers show it

State: fixed.

The project's random mixes found it. Seven to ten strangers on the way back were too few, or were put down to declared drops, so the leak read as loss.

**Fix.** `may_leak` in the [last guard](../../last-guard.md): one stranger in a flow that the tap goes on seeing is enough, unless the loss is over four times the strangers' share.

**Test.** The mix `leak-false-loss-after-declared-drops-213001976`.

**Tried.** Strangers from before a tap's capture began counted too, and hid the first seconds' loss in the live fault tests.

**The second mix.** In `nat-false-loss-214003549` the way back went behind a public NAT just as the leak began. Its matches seemed to show that the leak had ended, though a miss there leaves no stranger. Rewritten flows no longer count for that (`shown_sound_at`).

**The third mix.** 553002660 did hold a sign, and so does a leak that lasts through a long outage. See [vouching](../../vouching.md). Both are in `mended_mixes/a-leak-that-*`.

**The rest.** The first probation was a scout's memory, and began only on a busy lane. It is now [saved input](../../vouching.md#a-probation-as-saved-input). The tests are in `tests/system/test_unchecked_leaks.py`.

| Case | False loss before | Now |
|---|---|---|
| The outage outlasts 60 s (the mix `a-leak-outlasts-a-minute-of-outage`) | 118 rows | None |
| The lane's collector restarts | 278 packets | None |
| Every flow has one packet | 268 packets | None |
| The lane has 5 packets a second | Not run | None |
