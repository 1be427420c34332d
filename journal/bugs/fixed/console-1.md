# console-1: Separate bursts became one long, mild incident

State: fixed.

Found by a model tester. After the fourth burst of 8%, three finished entries were replaced by one of 0.86% over 8 minutes.

**Cause.** A stretch was split at its pauses only if its whole rate was 1% or more, and the pauses themselves had diluted it.

**Fix.** A run of seconds that stands out from its stretch judges the pauses beside it by its own rate.

**Test.** `Incidents.BurstsThatRecurStayApart`.
