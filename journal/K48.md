# K48: an outage that loses no sample can be `met`

State: open.

Found by the project's own runs. Where the sending probe was off, it is fixed by [history-4](history-4.md). An outage in which nothing is sent leaves no trace at any tap, so no passive fix exists. For one of under 3 s, or with under three vanished packets, no fix was tried in this round.

Test: none.
