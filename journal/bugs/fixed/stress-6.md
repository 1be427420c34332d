# stress-6: `inconclusive` names the far probes while a near one is off

State: fixed.

A model tester found it on real processes. It is [chaos-17](chaos-17.md) for a near probe. No count was wrong.

**Cause.** A subnet that gets nothing may have moved, if a blind near probe could have missed its answers. That doubt named the whole far stage.

**Fix.** It names the near probes that were blind.

**Test.** `test_a_near_tap_that_may_have_missed_answers_is_named_and_no_far_one`.
