# K79: 10 s, case `no-etcd`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `no-etcd`: 365 `served_late`, at 10.1 to 11.5 s in the first round.

Part of `served_late` was the checker's own time ([K78](K78.md)), and [K63](K63.md) is mended. The case has not been run on an idle machine since.
