# again-1: jobs that took over 10 s on every replica were all thrown away

State: fixed.

A model tester found it, in the fix of [tally-4](tally-4.md), with reads of 0.3 s on all three disks. The backlog never turned final.

**Cause.** A shard was handed on after 10 s, and its job's findings were dropped when they came. The next replica did the same.

**Fix.** A job that comes back late doubles its shard's patience, until a backlog job is quick again. One that hangs never comes back, so it gains none.

**Test.** `PartialFaults.JobsThatAreSlowEverywhereStillFinish`.
