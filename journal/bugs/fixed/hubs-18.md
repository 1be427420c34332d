# hubs-18: no alert when one carrier has both legs

State: fixed.

A model tester found it, and read the cause in the code.

- P124 (other promise). One ordinary fault.
- **Trigger:** one of two Red legs loses 0.8%, against a limit of 0.5%. **Got:** the report is `breached`, but the rules find 0.40% and raise nothing.
- **Cause:** the two legs share a series, as docs/routes.md says, so each packet is twice in the divisor. `wan` has no carrier, and so takes the default of 1%.
- **Elsewhere:** the shares of the alerts for delay, variation and down time.

**Fix.** A leg or transit that begins at a hub has the label `hub`, in the counters, the recount and the rules.

**Cost.** Those series start afresh at the upgrade, and need the new rules.

**Test.** `Pooling.TwoLegsOnOneCarrierHaveSeriesOfTheirOwn`, and the script hubs-18.
