# fresh11-4: `apply` of today's file before `recover` hid all spooled loss

State: fixed.

A model tester found it, on real processes. The cluster had been founded anew on an older file, and 228 of 228 spooled rows said `settings_differ`. It is the rest of [restorer-5](restorer-5.md).

**Cause.** A changed file still got a number from the time and was dated back, so the spools' version was older and unknown.

**Fix.** It is dated back under the number that the probes follow, as `recover` does it. The number from the time begins 3 s later.

**Test.** `EmptyDisks.JudgeTheSpoolsIfTodaysFileIsAppliedFirst`.
