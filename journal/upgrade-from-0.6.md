# Upgrading a real 0.6.0 cluster

`bench/machines/upgrade.py stored-data --old 0.6.0` at 949eaedc failed three claims. No final row was lost or changed: about 171,600 on each collector, and 258,400 after a restore.

| Claim that failed | Cause | Outcome |
|---|---|---|
| Each collector has the same final rows | 0.7.0 settles 57 rows that 0.6.0 left waiting. | The claim was wrong. It now demands that every old row is kept, that no row joins a segment that was final, and that all collectors add the same rows. |
| Old rows verify against old evidence | 97 of 12,715 rows are roll-ups that 0.6.0 cannot prove from its own file either. It warns of that. | The claim was wrong. Every second must now verify, and both releases must print the same verdict on the roll-ups. |
| The old spool completes the old input | 7 of 3,910 losses are unknown. 0.6.0's checker owes three of them, and calls their `inconclusive` untrue. | **It still fails**, and the checker was left alone. A batch of 0.6.0 has no traces, so a flow with no delivered sample may have crossed under another address. The changelog states that cost. |

Only the claim that still fails holds those 57 rows to the truth. Its only wrong answers are the six reasons of those three losses.
The first try at the new claim read the rows at once, and saw 17 of the 57. It now waits as long as the old release did.

A report that 0.6.0 made gave "24 of 24 lines do not match the sums", since it lacks the newer columns. That reads as tampering.
The test had only removed `network_version` from a new report. `verify` now refuses such a report and names the cause.

## The earlier finds

At 987c8e6a, on a busy machine, all 22 scripts from 0.6.0's trial hold, and 90 of the 94 older ones.

| Script | Outcome |
|---|---|
| storage-3 | [Broken in one run of nine](bugs/fixed/storage-3.md) |
| readers-7 | No verdict. It waits for seconds to expire, but six replayed hours now fill less than one page of blocks. A copy that replays twenty hours holds. |
| alerts-3 | No verdict. It needs a NAT to make packets unknown, and those are now paired. |
| readers-8 | No verdict, and it was not required to hold |
