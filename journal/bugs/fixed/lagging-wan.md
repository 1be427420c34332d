# lagging-wan: a provisional sum gave a false unseen share

State: fixed.

A model tester saw it once, on real processes: 3.8% in a `step=10` answer, just after `key_epoch` changed. Its `egress` held a second that its `wan` did not. A run of 177 answers meant to bring it back did not, and a
unit test did.

**Cause.** A share needs two signs: untimed packets in `egress`, which other causes give too, and fewer packets in `wan`. `egress` can turn final before a collector has any verdict of `wan` for that second.
A single second was then not compared, but a sum was, since its open seconds might only be idle.

**Fix.** A sum is not compared while it has a second with rows in `egress` and no verdict of `wan`. A verdict with no rows counts, so a tunnel still shows.

**Test.** `UnseenInASum.IsJudgedOnlyOnceWanHasShownEverySecondOfEgress`.
