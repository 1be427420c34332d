# K78: 10 s, case `second-fault`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `second-fault`: the returning collector's stream takes 24 s to catch up, with 34,674 `served_late`. "Not mended".

No fix has been tried since.
