# record-9: A probe that learnt of a new rate late changed it in mid-second

State: fixed.

A model tester found it. That second's row had 750 samples at 1 in 1 under a `one_in` of 64, so a sum over it estimated three times the true packets.

**Cause.** A late version began with the next batch, and a row takes the coarsest rate of its second.

**Fix.** If it samples differently, it waits for the next whole second. Thinning the finer batches in the matcher was considered, but would not mend a watch whose rate changes.

**Cost.** Up to 0.75 s more under the old version, in a second that was partly unknown anyway. Batches that were spooled before are judged as they were, and so is a second in which a probe restarts under another rate.

**Test.** `FileSealing.ThoseThatComeLateWaitForAWholeSecond`.
