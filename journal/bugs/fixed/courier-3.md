# courier-3: a collector whose clock is put right expires an hour of results too early

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium: one collector deletes final rows that are still due to be kept.
- **Promise:** P80, P106, P172.
- **Shows:** seconds are kept for 58 minutes. All collectors restart, and c1 comes 4 s before the others, with its clock a day behind. It then serves 0 of 400 final rows that are a minute old, and calls them `expired`, while c2 and c3 serve them all.
- **Cause:** `Archive::State::advance_clock` (src/store/archive/archive.cpp:146) adds each forward step of the wall clock, up to an hour, even one that only corrects a clock that was behind. Steady time is not consulted. Nobody asks another replica for what has expired on one. With the default retention each such step would cost the oldest hour.

**Fix.** The archive ages by the steady clock.

**Tests.** `Retention.AClockThatIsPutRightAgesNothing`, `tests/finds/disks/expiry_after_a_clock_is_put_right.py`.
