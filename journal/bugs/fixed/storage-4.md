# storage-4: a passing read error disowned input for good

State: fixed.

Found by a model tester. After 10 s of failing reads a lone collector's rows waited until it was restarted.

**Cause.** Any failed read took the part out of the inventory, and only a start put it back.

**Fix.** It still leaves the inventory, so that it is pulled from a replica. But it is tried again each second, until it reads, proves damaged or is no longer needed. Meanwhile
its segment is kept and no gap closes its slot. The same mistake was in three more places, now all tried again: a segment's index that was read during the fault, a segment that failed at the start,
and the ledger, which was overwritten.

**Cost.** On a lone collector, a sector that never reads holds its seconds for the 6 hours even if a gap covers them.

**Tests.** `Keeping.InputThatFailsToReadForAWhileCountsOnceItReads`, `Keeping.ALedgerThatFailsToReadAtTheStartIsTakenInLater`.
