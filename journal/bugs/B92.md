# B92: `analyze` refuses two mixes that once had right rows

State: no fix.

From the project's own runs, as mixes 221001180 and 221002462. In both, one site's clocks are 4 s ahead with no source, and all its traffic is in tunnels.

**Cause.** Its captures share no packet with the other sites', and begin and end at other times. They were once placed by data that two sites both get from elsewhere, which says nothing of how late each gets it.

**No fix.** The same captures come from a site whose clock is right, and which was recorded 4 s later. Either guess would put the other's rows in the wrong seconds. The refusal names both remedies.

**Test.** `tests/system/test_unplaced_captures.py`.
