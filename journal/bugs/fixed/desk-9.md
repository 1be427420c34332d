# desk-9: When a lost disk turned up, seconds that it never had were no longer named

State: fixed.

Found by a model tester. All disks were lost while one probe was cut off, `recover` closed the seconds whose input had gone, and then an old disk returned. Those 26 s had no rows and
no entry in `unavailable`, and a report over an outage in them said `met`.

**Cause.** A write-off's seconds were named only while one of its heights was missing. But it also closes seconds that no lost block had made final.

**Fix.** Once all heights are back, the archive compares the last of them with the block that wrote them off, and goes on naming the difference. It adds that to the tip's final ranges, so the next block
records it. Working it out at each query would have failed once those blocks expired. Naming the whole hole for good would have withheld the roll-ups of what came back.

**Test.** `Recovery.WhatWasClosedBeyondADiskThatTurnsUpStaysNamed`.
