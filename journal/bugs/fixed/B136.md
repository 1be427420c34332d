# B136: a SYN whose addresses, numbers and timestamps all change is lost

State: fixed.

Found by reading, and now shown by a test.

**Cause.** A SYN with no IP ID then has nothing left but its ports, so each probe draws for it alone. On a busy path with few connections the far probe keeps none of them.

**First fix.** `excuse_renumbered` takes a missing packet for unknown if its server got strangers and no match in 14 s. A missing sample could still come before any stranger, and one stranger excused any number ([mason-11](mason-11.md)).

**Fix.** Both ends [trace every such packet of a quiet service](../../tracing-quiet-services.md), so the far tap's word no longer depends on its draw.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Last fix.** Where no trace was kept, [a loss needs a control](../../a-loss-needs-a-control.md). A SYN is traced by its service, so its client's port may change too.

**One client of a busy service.** Its SYNs are told by [specimens](../../specimens.md), with the limit of [B135](B135.md).

**Tests.** `test_redrawn.py` and `test_thin_flows.py`.
