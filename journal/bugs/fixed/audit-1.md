# audit-1: a collector that had been cut off outvoted two lost disks

State: fixed.

A model tester found it, on real processes. With etcd lost too and no probe in reach, 40 final rows changed and a follower skipped 46. The fix for [reread-2](reread-2.md) caused half of it.

**Causes.** A collector that had stayed up was trusted to know the heads, though it may have been cut off. And its statuses from before the cut passed for the probes' word.

**Fix.** If two of a shard's disks are restored or new, a loss is assumed unless every probe that is not retired is heard. A status counts for 3 s.

**Cost.** With two empty disks, etcd lost and a probe unheard, `recover` names a hole even if the third disk had everything.

**Test.** `BesideAStaleCollector.TwoLostDisksChangeNoRowAndRepeatNone`.
