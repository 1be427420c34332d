# B145: a UDP proxy in the far site hides the loss before it

State: open.

Found in the project's [trials on real traffic](../selecting-by-the-id.md).

**Cause.** The proxy gives each datagram a new IP ID, so under sampling the far probe keeps others. Extra traces cover only the first few of each port in a slot. A missing sample with no trace may so have arrived.

**Not tried again.** Selecting without the ID found this loss, and skewed the figures of 55 of 60 runs with constant flows.

**Test.** `test_b145_*` in `tests/known/test_nat.py`.
