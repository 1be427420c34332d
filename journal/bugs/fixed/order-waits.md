# order-waits: an order never ended with one disk full and one collector down

State: fixed.

A model tester suspected it from the fix for [K7](K7.md), and a seeded test showed it. The change was made, but the command waited for ever.

**Cause.** The collector that took the order counted its own disk as working. For its peers it went by whether they could save input, not the charter.

**Fix.** Each collector says whether its last save of the charter failed, and only those that can save are waited for. At least one must have it.

**Test.** `Faults.AnOrderEndsWithOneDiskFullAndOneCollectorDown`.
