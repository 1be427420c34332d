# answer-leads: Three smaller faults of answers

State: fixed.

A model tester saw the first two under random faults, and read the third in the code.

| Fault | Fix | Test |
|---|---|---|
| For an instant after a hand-off's restart, a page had a false `unseen` of up to 24%. One second's untimed packets met another's row that was still to come. | A blind second's untimed packets count only as far as its blindness does not explain them | `WanSight.AHandOffsRestartAndASecondWithNoRowYetMakeNoTunnel` |
| A report that ended just then was `met` without its last second | Such a provisional line is `inconclusive` for 3 s | `SlaReport.NorWhileItsLastSecondsMayHaveNoRowYet` |
| If the time around a dead path was out of reach, a report took it for its first carrier's alone, and left no other's window out | It says so, and judges no line | `Routes.ReportNoBreachOfADeadPathWhoseWayCannotBeRead` |
