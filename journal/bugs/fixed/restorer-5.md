# restorer-5: `apply` of the unchanged file before `recover` hid all spooled loss

State: fixed.

A model tester found it, on real processes. In a cluster that was founded anew, every row of the outage said `settings_differ`. It came with the fix for [steward-6](steward-6.md).

**Cause.** The file got a number from the time, and an unused cluster dated it back over all time. The spools' version was then older and unknown.

**Fix.** A version that changes only the number is never dated back.

**Test.** `EmptyDisks.JudgeTheSpoolsIfTheUnchangedFileIsAppliedFirst`.
