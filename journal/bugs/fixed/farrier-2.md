# farrier-2: `verify` calls a whole export of final roll-ups `INCOMPLETE`

State: fixed.

A model tester read the cause in the code, and showed it on a cluster. It came with the fix of [B101](B101.md).

- **Severity:** low: an honest export is accused, and the exit status is still 0. It takes one late probe.
- **Promise:** docs/results.md: `verify` says whether the export leaves out a final row.
- **Shows:** one path's probe is late, so its second minute is provisional, while another path's are final. For `paths --step 60 --state final`, `verify` prints `INCOMPLETE`, and lists that minute with the counts of only its final seconds. No answer has such a row.
- **Cause:** `Audit::left_out` (src/results/evidence.cpp) sums whatever final seconds the evidence has of an interval, and never asks whether the interval is final. `unfinished_sums` asks only about the intervals of the given rows.

**Fix.** The queries for unfinished sums already span the export's period, so `left_out` now heeds their answers. With an evidence file, a sum counts only if it has all its seconds.

**Test.** `Auditing.ASumThatIsNotFinalIsNotLeftOut`, and the script farrier-2.
