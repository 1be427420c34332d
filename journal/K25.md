# K25: A copy that trails by many seconds counts twice in ingress

State: open.

The project's own runs found it ([copies](copies.md)).

A verdict reads at most 14 s back, and within that the copy is just a stray, which `ingress` rightly counts. Any bound on that memory leaves the same case beyond it.
The far probe often still knows that the digest passed before, but not when, and a slow heartbeat looks the same to it. So marking such records would not settle it, and nothing was changed.

**Test.** `test_k25_a_copy_that_trails_by_20_s_counts_once`.
