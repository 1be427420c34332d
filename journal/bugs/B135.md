# B135: a quiet flow whose IP IDs change on a busy path is lost

State: fixed, but for one flow of a busy service on a path whose counts do not compare.

Found in the project's [trials on real traffic](../selecting-by-the-id.md).

**Cause.** Selection hashes a datagram's IP ID, so the far probe keeps other packets of the flow. On a busy path there are no witnesses, and a quiet flow may leave no stranger for many seconds.

**First fix.** `excuse_renumbered` takes a missing packet for unknown if its server got strangers and no match in 14 s. A missing sample could still come before any stranger, and one stranger excused any number ([mason-11](mason-11.md)).

**Fix.** Both ends [trace every such packet of a quiet service](../tracing-quiet-services.md), so the far tap's word no longer depends on its draw.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Last fix.** Where no trace was kept, [a loss needs a control](../a-loss-needs-a-control.md). A datagram with no varied data is traced by its service alone.

**Left.** A device that edits one flow of a busy service, while others of that service cross unchanged, is still taken for loss until the flow has a stranger, unless [ordinals](../ordinals.md) show it. `tests/known/test_uncounted_edits.py` has that case.

**Tests.** `test_redrawn.py`.
