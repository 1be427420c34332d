# provisional-copies: provisional rows count a trailing tap's copies while the other probes are late

State: fixed.

Two model testers saw it in random runs on real processes, in about 30 provisional rows of `ingress` a run, with up to twice the true `sent`. The final rows were right.

**Cause.** Copies that trail by over 1 ms are told from identical packets by what another stage saw. While the doubling probe is the only one heard, each copy is a pending packet.
In a unit test it took every other probe of the lane to be late.

**No fix tried.** Such a row could be withheld, or leave out the repeats that are in doubt.

**Test.** `test_provisional_copies_a_trailing_tap_counts_once_while_the_other_probes_are_late`.

**End.** A pending sighting of bytes that passed before is a [repeat](../../repeats.md). The test is `Copies.ThatTrailCountOnceWhileTheOtherProbesAreLate`.
