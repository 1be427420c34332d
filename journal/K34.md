# K34: In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss.

**Mended in part.** A slice now gives its largest kept TCP segment, however small. Both stages keep the same packets, so with no TCP stranger a larger one at the far stage was merged, and missing TCP is
`offload` (`test_small_segments_that_the_far_tap_sees_merged_are_not_lost`). It costs about 2 bytes a slice, and changed none of 400 mixes. The first try took a fragment's size for its segment's, and hid 104 losses in a random network.

**Open.** A merged frame that is no larger than another segment of its lane goes unnoticed, and so does UDP merged at the first tap. It would take each record's length.

**Test.** `test_k34_merged_segments_that_are_no_larger_than_others_are_not_lost`.
