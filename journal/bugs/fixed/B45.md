# B45: A standby takes someone else's mirror for its feed

State: fixed.

It is what is left of [rematch-3](rematch-3.md). A model's review found that the two truths differ in the mirror's outer addresses.

**Cause.** A documented feed may come from another site's address too, so the probe cannot decide, and no record says that it came in a mirror. The attempts are in rematch-3.

**Fix.** The probe's `mirror_from` says which it is. Without it, a tap with a partner keeps the mirror shut and is blind. See [vouching](../../vouching.md).

**Test.** `test_a_standby_opens_only_a_mirror_that_the_file_gives_it`.
