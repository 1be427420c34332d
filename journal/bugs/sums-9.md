# sums-9: a critical loss alert for a hub's path whose legs are within their thresholds

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

Other promise. Plain use. P124, P184. This is desk-13 again, for hubs.
- **Trigger.** north -Red- hub -Blue- ops. Each carrier has an `[[sla]]` of 5%, and Red's leg loses 2%.
- **Expected.** No alert. The rules say that such a `wan` "answers only for loss that no leg or transit shows".
- **Got.** `SojournPathLoss` fires for `wan` with no carrier, while Red's line is `met`. The manual's "1% if there is none" can be read to allow this.
- **Cause (read).** That series matches no carrier's `[[sla]]`, and gets 1% (deploy/prometheus/rules.yml:107). It is silenced only if a leg is over its own limit (line 182).
- **Rule.** As for `end_to_end`: subtract the steps' loss, or borrow their threshold.
- **Elsewhere.** `SojournWatchLoss`, and src/api/metrics/recount.cpp.

**Test.** `tests/finds/sums/sums-9.py`.
