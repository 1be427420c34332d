# sums-12: a shared path's outage minutes fall to 0 when its minutes expire

State: open.

A model tester found it, on real processes of 0.7.0. `verify` then refuses the sound report.

**Cause.** Only the minutes show that the path kept to one carrier around its outage. An hour has just the union of its carriers.

**Fix.** None was built. Hours must record in which minutes a path crossed another carrier, which changes the stored format. Counting no shared path's outage would be stable, but would hide a true outage from every new report.

**Test.** The script sums-12.

Evidence that is saved while the minutes are kept holds the incidents, and is not affected.
