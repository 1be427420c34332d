# sums-13: Results stayed over the disk cap, though minutes were overdue

State: fixed.

Found by a model tester. They took 1,894 KiB on a cap of 1,865.

**Cause.** Minutes waited for their hours' pools, and over the cap no pools are made.

**Fix.** Over the cap, overdue minutes do not wait.

**Cost.** A watch's sums for those hours are then named as expired.

**Test.** `UnpooledMinutes.ExpireOverTheCapThoughTheyKeepToTheirShareOfIt`.
