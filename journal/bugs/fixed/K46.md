# K46: A leap-smearing source is not detected

State: fixed.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** With a real chronyd and `iburst`, `doctor` failed 9 s after the burst: "chrony last heard from its source 9 s ago".

**Cause.** We judged a source's age by the last interval between updates, which after a burst is 2 s.

**Fix.** Before calling a source lost, the probe asks `chronyc sources` for the selected one's polling interval. It counts only if that source answered its last poll, since chrony lengthens the interval for one that is gone.

**Cost.** A second `chronyc` each second while chrony answers and gives no time.

**Smearing has no fix.** A source that smears is wrong by more than it states, and chrony does not say so. Beyond a path's delay, traffic disproves it. Within that, it is [K101](../K101.md).

**Tests.** `test_chrony_is_trusted_between_its_opening_burst_and_its_next_poll`, `Chrony.AfterABurstASourceIsNotLostBeforeItsNextPoll`.
