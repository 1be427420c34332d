# sums-10: `export --step` wrote nothing and exited 0 while etcd was away

State: fixed.

A model tester found it, on real processes of 0.7.0. Its cause, fix and test are those of [outlets-6](outlets-6.md).
