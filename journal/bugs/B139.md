# B139: under `auto`, a path mostly misses the loss of a fast flow of identical packets

State: open.

Recorded from the project's own runs. Such a flow has one digest, so thinning keeps all of it or none.

**Cause.** Nothing that two taps share tells its packets apart. The row can only compare its samples with its count of packets, which shows a shortfall of a quarter or more.

**Failed attempt.** Asking for a shortfall of only a tenth did not make the test pass: a second has too few samples to show a fifth beyond chance.

**Not tried.** A probe could count the packets of each repeated digest that it thins away, and the row could then say so however small the share. That needs a new field in the slice.

**Test.** `test_b139_*` in `tests/known/test_nat.py`.
