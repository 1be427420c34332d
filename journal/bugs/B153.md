# B153: a probe is slow to find the one collector of twelve that recovers

State: open. No fix has been tried.

Found by the project's own tests, as the price of [dialling less](../redialling.md).

**Shows.** All twelve refuse reports for 30 s, and then one takes them. For two of four choices of it, nothing is saved in the next 10 s.

**Cause.** A probe keeps four connections at most, and dials about every 8 s while all are slow.

**Test.** `test_b153_*` in `tests/known/test_lateness.py`.
