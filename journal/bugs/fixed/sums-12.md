# sums-12: a shared path's outage minutes fall to 0 when its minutes expire

State: fixed.

A model tester found it, on real processes of 0.7.0. `verify` then refuses the sound report.

**Cause.** Only the minutes show that the path kept to one carrier around its outage. An hour has just the union of its carriers.

Evidence that is saved while the minutes are kept holds the incidents, and is not affected.

**Fix.** A trace keeps two bits for each minute, for the way by which its samples arrived. They follow the last bits that 0.7.0 reads, and are written only where an hour's minutes differ. At level 2 a row carries them between collectors.

**Failed attempt.** The first build found the right way, and then copied the hour's row with both of its carriers.

**Cost.** Up to 16 bytes for such an hour.

**Left.** Hours that 0.7.0 rolled up have no ways, and nor have other collectors' rows below level 2. Those are named as `unattributed`.

**Test.** `Traces.KeepEachMinutesWayInAnHour`, and the script sums-12.
