# B136: a SYN whose addresses, numbers and timestamps all change is lost

State: fixed, but for probes with many quiet services.

Found by reading, and now shown by a test.

**Cause.** A SYN with no IP ID then has nothing left but its ports, so each probe draws for it alone. On a busy path with few connections the far probe keeps none of them.

**First fix.** `excuse_renumbered` takes a missing packet for unknown if its server got strangers and no match in 14 s. A missing sample could still come before any stranger, and one stranger excused any number ([mason-11](mason-11.md)).

**Fix.** Both ends [trace every such packet of a quiet service](../tracing-quiet-services.md), so the far tap's word no longer depends on its draw.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Left.** A batch with over 46 quiet services traces none of them, and nor does one with under 32 samples, as at a second hand-off that carries little. Only the first fix then applies. Nor is a SYN recognised whose ports change too.

**Tests.** `test_redrawn.py`, and for what is left the `b136` cases in `tests/known/test_nat.py`.
