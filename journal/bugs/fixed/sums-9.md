# sums-9: a critical loss alert for a hub's path whose legs are within their thresholds

State: fixed.

A model tester found it, and read the cause in the code.

Other promise. Plain use. P124, P184. This is desk-13 again, for hubs.
- **Trigger.** north -Red- hub -Blue- ops. Each carrier has an `[[sla]]` of 5%, and Red's leg loses 2%.
- **Expected.** No alert. The rules say that such a `wan` "answers only for loss that no leg or transit shows".
- **Got.** `SojournPathLoss` fires for `wan` with no carrier, while Red's line is `met`. The manual's "1% if there is none" can be read to allow this.
- **Cause (read).** That series matches no carrier's `[[sla]]`, and gets 1% (deploy/prometheus/rules.yml:107). It is silenced only if a leg is over its own limit (line 182).
- **Rule.** As for `end_to_end`: subtract the steps' loss, or borrow their threshold.
- **Elsewhere.** `SojournWatchLoss`, and src/api/metrics/recount.cpp.

**Fix.** A `wan` with legs and no threshold of its own subtracts its steps' loss, and takes their highest threshold. One with its own is still held to that in full. Watches and the recount do the same.

**Test.** A case in `deploy/prometheus/rules_test.yml`, and the script sums-9.
