# far-carriers-watch: A watch on a shared path had no line if only the far carrier had thresholds for it

State: fixed.

A model tester read it in the code. That carrier's total could be `met` while the watch lost 5% on a path that it shares.

**Fix.** A watch has a line if any carrier that its path crosses has thresholds for it. No cost.

**Test.** `SlaReport.AWatchOnASharedPathIsHeldToTheFarCarriersThresholdsToo`.
