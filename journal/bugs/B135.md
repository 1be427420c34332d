# B135: a quiet flow whose IP IDs change on a busy path is lost

State: partly fixed.

Found in the project's [trials on real traffic](../selecting-by-the-id.md).

**Cause.** Selection hashes a datagram's IP ID, so the far probe keeps other packets of the flow. On a busy path there are no witnesses, and a quiet flow may leave no stranger for many seconds.

**Why not in the probe.** Selecting without the ID was measured before, and skews the figures of every path with a constant flow. Tracing each flow's first datagram in a slot would give the sign, but takes a look-up for every frame.

**Partial fix.** `excuse_renumbered` went by single UDP flows. It now takes SYNs with no IP ID too, and goes by the server as well: a missing packet is unknown if its server got strangers and no match in 14 s.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Left.** At 2 datagrams a second and 1 in 16, a missing sample may still come before any stranger, and is lost.

**Tests.** `test_redrawn.py`, and for what is left the `b135` case in `tests/known/test_nat.py`.
