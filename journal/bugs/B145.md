# B145: a UDP proxy in the far site hides the loss before it

State: open.

Found in the project's [trials on real traffic](../selecting-by-the-id.md).

**Cause.** The proxy gives each datagram a new IP ID, so under sampling the far probe keeps others. Extra traces cover only the first few of each port in a slot. A missing sample with no trace may so have arrived.

**Failed attempt.** The far probe traced 512 datagrams of each port in a slot, and one with no trace was lost. The test passed, at 1,000 a second. At 4,000 a second and no loss, 672 of 1,505 samples were lost. It was not kept.
A batch would have to say which ports it lists whole, and two traces of each local datagram cost far more than the samples do.

**Not tried again.** Selecting without the ID found this loss, and skewed the figures of 55 of 60 runs with constant flows.

**Test.** `test_b145_*` in `tests/known/test_nat.py`.
