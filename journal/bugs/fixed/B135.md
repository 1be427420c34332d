# B135: a quiet flow whose IP IDs change on a busy path is lost

State: fixed.

Found in the project's [trials on real traffic](../../selecting-by-the-id.md).

**Cause.** Selection hashes a datagram's IP ID, so the far probe keeps other packets of the flow. On a busy path there are no witnesses, and a quiet flow may leave no stranger for many seconds.

**First fix.** `excuse_renumbered` takes a missing packet for unknown if its server got strangers and no match in 14 s. A missing sample could still come before any stranger, and one stranger excused any number ([mason-11](mason-11.md)).

**Fix.** Both ends [trace every such packet of a quiet service](../../tracing-quiet-services.md), so the far tap's word no longer depends on its draw.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Last fix.** Where no trace was kept, [a loss needs a control](../../a-loss-needs-a-control.md). A datagram with no varied data is traced by its service alone.

**One flow of a busy service.** Its service's matches were its control, so it was still lost. Both taps now list [specimens](../../specimens.md) of each flow.

**Limit.** It is still taken for loss where specimens do not fit the budget, and if it is short and its path loses over 7%.

**Tests.** `test_redrawn.py` and `test_thin_flows.py`.
