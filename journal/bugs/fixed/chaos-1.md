# chaos-1: the stream gave whole paths to a live reader of classes

State: fixed.

A model tester found it, on real processes of 0.7.0. It is also sums-1. `/stream?by=dscp` skipped 72 of 72 class rows.

**Cause.** Readers in step were served from shared pieces, which hold only whole paths. Tests read classes only from behind.

**Fix.** Readers of classes ask the cluster, as readers of flows do.

**Test.** `Stream.AsksForClassesThoughItHasTheWholePathsInMemory`.

**Cost.** One query for each such reader and commit.
