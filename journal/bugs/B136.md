# B136: a SYN whose addresses, numbers and timestamps all change is lost

State: open.

Found by reading, and now shown by a test.

**Cause.** A SYN with no IP ID then has nothing left but its ports, so each probe draws for it alone. On a busy path with few connections the far probe keeps none of them.

**No fix was tried.** Extra traces of every SYN by its server would show that some arrived, but not which, and so would hide the loss of SYNs on every path.

**Test.** `test_b136_*` in `tests/known/test_nat.py`.
