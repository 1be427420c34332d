# B135: a quiet flow whose IP IDs change on a busy path is lost

State: open.

Found in the project's [trials on real traffic](../selecting-by-the-id.md).

**Cause.** Selection hashes a datagram's IP ID, so the far probe keeps other packets of the flow. On a busy path there are no witnesses, and a quiet flow may leave no stranger for many seconds.

**No fix was tried.** Selecting without the ID was measured before, and skews the figures of every path with a constant flow. Tracing each flow's first datagram in a slot would give the sign, but takes a look-up for every frame.

**Test.** `test_b135_*` in `tests/known/test_nat.py`.
