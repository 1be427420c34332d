# office-16: Once flow minutes had expired, a carrier's report dropped a breached watch, and was `met`

State: fixed.

A model tester found it. The withheld sum left a line with no carrier, which `--carrier` filtered out, and the total looked only at lines.

**Fix.** That line is the asked carrier's, and a total is not `met` while rows of a watch that concerns it are missing. No cost.

**Test.** `SlaReport.AWatchWhoseRowsAreWithheldDoesNotClearItsCarrier`.
