# sums-8: no loss alert for a breached leg, if the path's other leg is on the same carrier

State: fixed.

A model tester found it, and read the cause in the code.

Other promise. Plain use. P124, P184.
- **Trigger.** north -Blue- hub -Blue- ops, with Prometheus and the shipped rules. Blue's limit is 0.5%, and one leg loses 0.8% for 100 s.
- **Expected.** `SojournPathLoss` on Blue, as fires when the second leg is Red's.
- **Got.** No alert at all, while the report is `breached` with 160 of 20,000 lost.
- **Cause (read).** The two legs share a series (src/api/metrics/path_counters.cpp:102), so each packet counts twice and the ratio is halved. docs/routes.md states the sharing, but not that the alert then needs twice the threshold.
- **Rule.** An alert holds each leg to its threshold, as a report does.
- **Elsewhere.** The alerts for delay, variation, down seconds and watches, and `/matrix?segment=leg`.

**Fix.** A leg or transit that begins at a hub has the label `hub`, in the counters, the recount and the rules.

**Cost.** Those series start afresh at the upgrade, and need the new rules.

**Test.** `Pooling.TwoLegsOnOneCarrierHaveSeriesOfTheirOwn`, and the script sums-8.
