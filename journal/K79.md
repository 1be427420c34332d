# K79: 10 s, case `no-etcd`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `no-etcd`: 365 `served_late`, at 10.1 to 11.5 s in the first round.

No fix has been tried since.
