# B16: A last tap leaks, and too few strangers show it

State: fixed for one of its two known mixes.

The project's random mixes found it. Seven to ten strangers on the way back were too few, or were put down to declared drops, so the leak read as loss.

**Fix.** `may_leak` in the [last guard](../last-guard.md): one stranger in a flow that the tap goes on seeing is enough, unless the loss is over four times the strangers' share.

**Test.** The mix `leak-false-loss-after-declared-drops-213001976`.

**Tried.** Strangers from before a tap's capture began counted too, and hid the first seconds' loss in the live fault tests.

**Left.** `tests/known/mixes/nat-false-loss-214003549.toml` still has 5 rows with false loss.
