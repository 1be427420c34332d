# chance-gap: a healthy sampled path's chance gap is suspect time

State: fixed.

`test_an_outage_of_a_thin_path_is_never_met_though_it_loses_no_sample` failed once in CI, and passed 192 further runs. It has since failed for another cause, [counter-order](counter-order.md). Its healthy path, with about one sample a second, had none for 11 s.
Those seconds were suspect, so the line was `inconclusive` where `met` was right. 0.5.0 has the same rule.

**Cause.** A gap is suspect if chance would leave it less than once in a million. That chance is estimated from the seconds before it, as if their share with samples were exact, and here 21 of 26 had been lucky.
In a model of that path, 87 of 100,000 runs have such a gap, which is then about how often that test fails.

**Failed attempt.** Allowing for the estimate's own error mended the case, and left 9 of 100,000. But a silence of 5 s after 20 busy seconds then counted as available, which
`Timeline.ABusySampledPathThatFallsSilentAndResumesMayHaveBeenDown` forbids. A false `met` is the worse fault, so it was not kept.

**Test.** `test_chance_gap_after_a_lucky_start_is_not_suspect`.

**Since 0.6.0.** [Each second records](../../second-states.md) whether its packets got through, so a gap in the samples needs no guess. A silence in which nothing was sent counts as it does at 1 in 1.
The test is now `Timeline.AChanceGapInTheSamplesIsNotSuspect`.
