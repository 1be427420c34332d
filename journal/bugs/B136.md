# B136: a SYN whose addresses, numbers and timestamps all change is lost

State: partly fixed.

Found by reading, and now shown by a test.

**Cause.** A SYN with no IP ID then has nothing left but its ports, so each probe draws for it alone. On a busy path with few connections the far probe keeps none of them.

**Why not in the probe.** Extra traces of every SYN by its server would show that some arrived, but not which, and so would hide the loss of SYNs on every path.

**Partial fix.** `excuse_renumbered` went by single UDP flows. It now takes SYNs with no IP ID too, and goes by the server as well: a missing packet is unknown if its server got strangers and no match in 14 s.

**Rejected.** Counts by subnet could prove that nothing is lacking, but reports round them to powers of two.

**Left.** At 10 SYNs a second and 1 in 16, a missing sample may still come before any stranger, and is lost.

**Tests.** `test_redrawn.py`, and for what is left the `b136` case in `tests/known/test_nat.py`.
