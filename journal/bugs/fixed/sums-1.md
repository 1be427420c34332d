# sums-1: followers ignored `by=dscp` for live rows

State: fixed.

A model tester found it, on real processes of 0.7.0. Its cause, fix and test are those of [chaos-1](chaos-1.md).
