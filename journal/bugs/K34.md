# K34: In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss

State: fixed where Linux merged them, and where the two taps' tallies compare.

Recorded from the project's own runs and reading, up to 0.5.0.

**Mended in part.** A probe with up to 2,048 records a batch gives each TCP record's size. A segment that is longer at the far tap than it left shows that this tap merges, and missing TCP is `offload`.
That is exact at 1 in 1, whatever else the lane carries (`test_small_segments_that_the_far_tap_sees_merged_are_not_lost`).

**Cost.** A byte a record on such probes, in slices that have TCP data.

**Failed attempt.** Each slice's largest kept segment. It gave an untrue `offload` where a clock was wrong, since the two stages' windows then hold different packets.

**Failed attempt.** Running counts of bytes beside those of packets: a segment was `offload` if too few bytes went missing around it to include its data. That mended the known test,
but gave an untrue `offload` in 35 of 640 mixes. There was no time to trace why.

**Failed attempt.** Looking 12 s further back for a segment that grew, since offload is a setting. At 1 in 16, with one pair in 101 to 1,601 merged, five captures had 2 false losses where they had 12, and the known test passed.
But it only makes the bug rarer. Every second with a missing packet would read and wait for 14 s of both stages, and `test_small_segments_that_the_far_tap_sees_merged_are_not_lost` failed, since real loss after the merging was hidden.

**Fix.** Linux leaves the pseudo-header's sum in the checksum of a frame that it merged. `packet/merge_signs` looks for that in every arrival of a file or stream, sampled or not.
With one pair in 400 merged at 1 in 16, TCP had 2 false losses and has none, and real loss ten seconds later is still found.

| Trap | What we did |
|---|---|
| One sound frame in 65,536 has the sign, which is several a second at a busy tap | A frame with the sign is summed in full, and a true checksum clears it |
| A frame that is cut or masked cannot be summed | The sign must then come eight times more than once in 4,096 frames, so the first seven merges pass unseen |
| A virtual link leaves checksums unfinished | We first asked only that some arrivals be finished. The public MPTCP pair has 4 finished segments beside 14 unfinished ones, and got an untrue `offload` in 26 rows. Its bare ACKs have the sign too, and those are never merged, so that now clears the lane. |

**UDP merged at the first tap** needs no sign. A datagram's length is no longer among the bytes that select it, so the far tap keeps the first piece of each one that the near tap keeps.

**B27.** A NIC that merges and writes a true checksum leaves no sign in the frame. Nor does a virtual link, or the first seven cut merges. We first called that two truths, since the reports were equal, but the captures differ.
[Running tallies](../stream-tallies.md) now show it for TCP, and that page says what is left.

**Tests.** `Merges.*`, `test_a_merge_that_sampling_passes_over_is_not_loss`, whose merged frames now have Linux's checksum, and `test_datagrams_that_the_senders_nic_will_split_are_not_lost`.
`tests/system/test_merged_streams.py` has B27.
