# hubs-17: a middle carrier's window was not left out of `wan`

State: fixed.

A model tester found it, on real processes of 0.7.0. Its cause, fix and test are those of [hubs-6](hubs-6.md).
