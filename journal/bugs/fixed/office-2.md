# office-2: `report --start T` dropped the paths of a site whose probe was dead

State: fixed.

A model tester found it. A path with no samples needs its probe to have missed 5% of the period, and a period with no end ran to 2106.

**Fix.** Only time that has passed counts. No cost.

**Test.** `SlaReport.TimeThatIsYetToComeExcusesNoDeadProbe`.
