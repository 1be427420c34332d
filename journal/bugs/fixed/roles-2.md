# roles-2: a one-way outage is listed as "both ways", with counts from outside its time

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer. Plain use. P276, P277; docs/incidents.md#one-cause. Near B64, but there bursts join a long loss.
- **Trigger:** both directions lose a steady 5% of 20 packets a second. a -> b alone is down for 5 s.
- **Expected:** "Outage from a to b", with at most the 200 sent and 105 lost that all rows have from `counted_start` to `counted_end`.
- **Got:** "Outage both ways between a and b", with 1,620 sent and 169 lost. b -> a delivered 19 of 20 in every second.
- **Repeats:** 3 of 3. The control passed 2 of 2.
- **Cause (read):** `could_share_a_cause` (src/reports/incidents/grouping.cpp:76) admits any overlapping loss of up to 40 samples. `add_paths` (191) adds whole episodes' counts, and incident_text.cpp:42 calls every path part of the outage. So it may pass once the steady loss exceeds 40 samples; that was not tried.
- **Rule:** an outage names only paths that were down, and counts only its counted time.
- **Elsewhere:** `direction`, and the incidents in a carrier's report.

**Fix.** A loss that mostly lies outside an outage joins it only if it could be half of that path's samples during the outage.

**Then.** A thin path that did join still brought its whole episode's counts. If most of that lies outside, it now adds none, and is marked `"counted": false`: `Incidents.AnOutageCountsOnlyWhatAThinPathSentInItsTime`.

**Test.** `Incidents.AnOutageTakesInAThinPathsLossOnlyIfThatPathMayHaveBeenDown`, and the script roles-2.
