# outlets-11: `verify` proved a carrier's total that was swapped for one site's

State: fixed.

A model tester found it, on real processes of 0.7.0. Its cause, fix and test are those of [sums-7](sums-7.md).
