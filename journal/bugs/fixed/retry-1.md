# retry-1: True frames between two stray stamps passed for strays

State: fixed.

Found by a model tester. The fix of [field-6](field-6.md) caused it: two stamps of 0 are neighbours that agree. Their loss was hidden and nothing was timed.

**Fix.** A run of strays lasts no longer than a slot, or than the run before it.

**Test.** `test_true_frames_between_two_strays_are_none`.
