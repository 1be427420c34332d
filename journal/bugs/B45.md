# B45: A standby takes someone else's mirror for its feed

State: open.

It is what is left of [rematch-3](rematch-3.md). A model's review found that the two truths differ in the mirror's outer addresses.

**Cause.** A documented feed may come from another site's address too, so the probe cannot decide, and no record says that it came in a mirror. The attempts are in rematch-3.

**Test.** `test_b45_*` in `tests/known/test_overruled_signs.py`.
