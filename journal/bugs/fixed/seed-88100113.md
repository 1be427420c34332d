# seed-88100113: after a restore, a backlog hid the lost reports behind it

State: fixed.

`restore` seed 88100113 found it. A second that had been final was judged and streamed again. Its first batches had been saved without a receipt, and the next three were acknowledged and then lost.

**Cause.** [tools-8](tools-8.md) finds such slots by counting: more are missing than the probe owes. But it compared a status from before the backlog came, with 43 batches owed, and the disks from after it, with 3 missing.

**Fix.** While a probe's oldest owed batch has come since its status and later ones are missing, `recover` waits for the next status. That is within its 10 s for the probes, and only if etcd has lost the spans.

**Left.** A status does not say which slot it counts up to, so the count has a second of slack. Up to about four lost batches behind a backlog that stays away go unnoticed. An exact count needs a new field in the status.

**Considered, and not tried.** Treating every doubtful count as a loss would name each restore's whole spool for good. Closing such seconds at the next attempt could close what another lane of the shard is waiting for.

**Tests.** `Recovery.ABacklogThatArrivesAfterItsStatusDoesNotBoundTheHole`. What is left: `test_seed_88100113_a_backlog_that_is_held_up_hides_no_lost_report_behind_it`.

**Since [reigns](../../reigns.md).** The hole ends at the sent mark, so nothing is counted and no backlog is waited for.
See `Recovery.ABacklogThatIsHeldUpHidesNoLostReportBehindIt`.

So nothing is left of it. A later list of wrong answers still had the paragraph "Left", which was out of date. That test passes, and the status needs no new field.
