# K34: In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss.

**Tried and undone.** Slices gave their largest kept TCP segment, however small, and a larger one at the far stage made missing TCP `offload`. It mended the test's case.
The first try took a fragment's size for its segment's, and hid 104 losses in a random network. The second gave an untrue `offload` where a clock was wrong, in seed 31 of
`skewed` and seed 8 of `split`: the two stages' windows then hold different packets. A fix would take each record's length.

**Test.** `test_k34_segments_that_the_far_tap_sees_merged_are_not_lost`.
