# B88: some packets across a NAT or a renumbering firewall stay unknown

State: open.

Recorded from the project's own reading. docs/nat.md lists the cases. None gives a wrong count.

**Cause.** In the tested case, a burst of IPv6 ACKs has one core, and the firewall changes all that tells them apart. A digest holds a hash of the numbers, so a collector cannot see that all were shifted alike.

**Failed attempt.** Equally many with one core were paired by their order, and the test passed. But a pair is always timed. Where the first of each burst was overtaken, true delays of 10 and 11 ms read as 10.1 to 10.3 ms, on all 800. It was not kept. A fix needs pairs that count and are not timed.

**Test.** `test_b88_*` in `tests/known/test_nat.py`. [cases-2](cases-2.md) and [flows-7](flows-7.md) are two more of the cases.
