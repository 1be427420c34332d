# office-17: `verify` proved a sum whose period ran past what was final

State: fixed.

A model tester found it, after [readers-4](readers-4.md) was called fixed, by changing only a true row's `seconds`.

**Cause.** A cluster or backup was taken to have given all of any period.

**Fix.** It is first asked which of the claimed sums it has only as provisional, and those fail. It costs one query for each step.

**Rejected.** Reading that from the last block shown. Empty seconds at a period's end turn final in later blocks, so true sums would fail.

**Cost.** A true sum over the time before the probes began fails against a backup that was taken before a reader closed that time. A second backup mends it.

**Left.** Where a cluster withholds a period's provisional rows, the sum is not known to be unfinished: [verify-withheld](verify-withheld.md).

**Test.** `test_a_sum_that_runs_past_what_is_final_is_not_proved`.
