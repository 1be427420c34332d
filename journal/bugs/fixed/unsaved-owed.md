# unsaved-owed: `recover` gave up batches that a probe held while its spool's disk failed

State: fixed.

The simulation found it, in `mixed` seed 83191595. A new probe's syncs failed from its start, and `recover` was run after a loss of etcd. It said that acknowledged reports were gone.
Their seconds turned final as `never_reported`, and the batches, which came 7 s later, counted for nothing.

**Cause.** A probe's status counted as owed only what its spool had taken. With nothing owed and nothing held, `recover` takes all time until now for lost.
[unplaced-owed](unplaced-owed.md) was the same mistake, for reports with no place on the axis.

**Fix.** While the disk refuses reports, or has been at one job for over 250 ms, the status owes all time since the last saved report. No cost.

**Test.** `AilingSpool.OwesWhatItHasYetToSave`.

**Mended later.** While a new probe's first report waited for its disk too, `recover` said that acknowledged reports from before that probe began were gone. There were none, and no row was wrong.
It no longer says so of a probe that owes its folder's first slot (`NewFolder.WhoseFirstReportWaitsForItsDiskHasHadNothingAcknowledged`). It still closes that time, as the first report would.
