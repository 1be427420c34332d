# sums-4: a window between two hubs was not left out of the path's own lines

State: fixed.

A model tester found it, on real processes of 0.7.0. Its cause, fix and test are those of [hubs-6](hubs-6.md).
