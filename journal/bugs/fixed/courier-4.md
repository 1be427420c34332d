# courier-4: time for which collectors were paused counts towards a probe's 6 hours

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low: spooled reports are given up, but it takes a pause of over 6 hours.
- **Promise:** P36, P32.
- **Shows:** a probe has been cut off for 30 s when all collectors are paused. They wake 6.1 hours later, and the probe returns 8 s after that. Its spooled time is by then final as `never_reported`. If the collectors were down for as long, or paused for 5.9 hours, every row is right. The hours did not really pass: a preloaded library moved the steady clocks of the unchanged program during the pause.
- **Cause:** `DiskUpkeep::keep` (src/cluster/upkeep/disk_upkeep.cpp) adds all steady time since its last call to `running_for`, with no limit.

**Test.** `tests/finds/probes/six_hours_with_paused_collectors.py`.

**Fix.** One round of upkeep adds at most 10 minutes to the time that a collector has run. Only the script tests it.
