# hung-reliever: nobody stepped in for a collector that hung after taking a late shard

State: fixed.

A model tester read it in the code, and a unit test then showed it. Rows waited until the job counted as hung, after 10 s.

**Cause.** A replica that saw another relieving the shard stood back without looking whether its seconds turned final.

**Fix.** It watches a reliever as it does any proposer, with 500 ms more patience.

**Test.** `PartialFaults.ARelieverThatHangsHoldsUpNoSecond`.
