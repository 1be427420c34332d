# core-7: One failed sync of a page lost rows that the log still had

State: fixed.

A model tester found it, on real processes. The unsynced bytes left the kernel's cache, the page was rewritten without them, and the log was
then removed.

**Fix.** After any repair that loses blocks, the logs are read through for them before one is removed.

**Test.** `Faults.ALogIsNotRemovedWithBlocksThatTheirPageHasLost`.
