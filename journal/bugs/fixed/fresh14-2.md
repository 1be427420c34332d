# fresh14-2: a change that was applied in a new cluster's first minute was dated back over the spools

State: fixed.

A model tester found it, on real processes. The cluster had been founded anew on today's file, and a change was applied before `recover`. All 168 spooled rows charged the old carrier's loss to the new one.
A new probe made 56 of them `settings_differ`, and a removed site's 112 were gone unnamed. It came with the fix for [stale-founding](stale-founding.md), and that for [fresh11-4](fresh11-4.md) took away the doubt.

**Cause.** The cluster refuses reports for that minute, so it seemed unused, and an unused cluster dates a file back over all time.

**Fix.** No file is dated back so while probes follow a lost version. That undoes the first fix for fresh11-4.

**Cost.** The rest of fresh11-4 is open again. The operator who meets it has left the runbook, which asks for today's file before the collectors start.

**Test.** `EmptyDisks.DateNoChangeBackOverTheSpools`.
