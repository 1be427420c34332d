# sums-3: a window at a hub was not left out of the paths through it

State: fixed.

A model tester found it, on real processes of 0.7.0. Its cause, fix and test are those of [hubs-6](hubs-6.md).
