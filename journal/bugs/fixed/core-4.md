# core-4: one hung disk made healthy collectors answer without their rows

State: fixed.

Found by a model tester. The first replica was given all of the 8 s.

Fix: after three eighths of the time left the next replica is asked too, and the first answer counts.

Racing every slow query kept an overloaded cluster from catching up, in 3 of 8 overload seeds. So a race that is not answered within 1 s pauses them for 8 s.

Cost: a query that takes over 3 s may be worked out more than once.

Test: `Gathering.AReplicaThatHangsOnItsDiskCostsOnlyTime`.
