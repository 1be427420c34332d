# K34: In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0.

**Mended in part.** A probe with up to 2,048 records a batch gives each TCP record's size. A segment that is longer at the far tap than it left shows that this tap merges, and missing TCP is `offload`.
That is exact at 1 in 1, whatever else the lane carries (`test_small_segments_that_the_far_tap_sees_merged_are_not_lost`).

**Cost.** A byte a record on such probes, in slices that have TCP data.

**Failed attempt.** Each slice's largest kept segment. It gave an untrue `offload` where a clock was wrong, since the two stages' windows then hold different packets.

**Failed attempt.** Running counts of bytes beside those of packets: a segment was `offload` if too few bytes went missing around it to include its data. That mended the known test,
but gave an untrue `offload` in 35 of 640 mixes. There was no time to trace why.

**Failed attempt.** Looking 12 s further back for a segment that grew, since offload is a setting. At 1 in 16, with one pair in 101 to 1,601 merged, five captures had 2 false losses where they had 12, and the known test passed.
But it only makes the bug rarer. Every second with a missing packet would read and wait for 14 s of both stages, and `test_small_segments_that_the_far_tap_sees_merged_are_not_lost` failed, since real loss after the merging was hidden.

**Not tried.** Linux leaves the pseudo-header's sum in the checksum of a frame that it merged, as far as I recall. A probe could look for that in every frame, sampled or not. One sound frame in 65,536 has it too.

**Open.** A merge shows only if its first segment is sampled, so a few merges a second at 1 in 16 still give false loss. So do any at a busier probe, segments with under 52 bytes of data, and UDP.

**Test.** `test_k34_a_merge_that_sampling_passes_over_is_not_loss`.
