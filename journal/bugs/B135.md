# B135: a quiet flow whose IP IDs change on a busy path is lost

State: fixed, but for probes with many quiet services.

Found in the project's [trials on real traffic](../selecting-by-the-id.md).

**Cause.** Selection hashes a datagram's IP ID, so the far probe keeps other packets of the flow. On a busy path there are no witnesses, and a quiet flow may leave no stranger for many seconds.

**First fix.** `excuse_renumbered` takes a missing packet for unknown if its server got strangers and no match in 14 s. A missing sample could still come before any stranger, and one stranger excused any number ([mason-11](mason-11.md)).

**Fix.** Both ends [trace every such packet of a quiet service](../tracing-quiet-services.md), so the far tap's word no longer depends on its draw.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Left.** A batch with over 46 quiet services traces none of them, and nor does one with under 32 samples, as at a second hand-off that carries little. Only the first fix then applies. So it is if the port is busy on another path of either probe. Nor is a datagram recognised whose data is one repeated byte, since its core holds its ID.

**Tests.** `test_redrawn.py`, and for what is left the `b135` cases in `tests/known/test_nat.py`.
