# B139: under `auto`, a path mostly misses the loss of a fast flow of identical packets

State: fixed.

Recorded from the project's own runs. Such a flow has one digest, so thinning keeps all of it or none.

**Cause.** Nothing that two taps share tells its packets apart. The row can only compare its samples with its count of packets, which shows a shortfall of a quarter or more.

**Failed attempt.** Asking for a shortfall of only a tenth did not make the test pass: a second has too few samples to show a fifth beyond chance.

**Fix.** The probe [counts them](../../undrawn-packets.md). The path's row has them as `undrawn`, and its range holds their loss.

**Test.** `tests/system/test_undrawn.py`.
