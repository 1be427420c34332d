# Scouts that are late

**Problem.** A live verdict took it that any notice had reached its probe within the loss wait. A strained collector did no early scouting, and a late one scouted a second only as it judged it.
A quick collector could then make a leak's packets lost on another lane. Reviews had the same hole: a second under 13 s old closed without waiting for scouts.

| Option | Outcome |
|---|---|
| Always scout | Not enough: a collector that lacks the time is late anyway. It is kept, at half the rate, while a shard's jobs take under 250 ms. |
| Hold commits while any peer is late | Not built: the late notice is in no batch that the verdict reads |
| Mark batches as out of touch while any collector is strained | Not built: every row with a delay would wait for etcd after each 100 ms hitch |
| **Tell all probes when scouting is a second overdue** | Kept. They write it into their batches, so it is saved input, and only rows with missing packets or doubtful clocks wait for a review. |

In `src/cluster/notices/late_scouts_test.cpp`, one collector of three takes seconds for each job as a leak begins:

| The tap's probe | Falsely lost before | After |
|---|---|---|
| Live | 7 | 0 |
| Out of touch | 9 | 0 |

Our first tests passed without the fix. They had calm peers, and the slow collector's first job happened to be quick.

The fix made `AnOverloadedPairFallsBehindAndCatchesUp` fail, and we wrongly blamed the added scouting. Over 20 seeds, catching up took 7 s in 5 before the fix and in 10 after it,
since the seconds that were shed waited for 4 s of calm. They now wait for 2 s if there is much time to spare, and the worst seed takes 6.2 s.

**Cost.** A lossy second that waits is judged twice, and one late trio delays the lossy rows of all. Neither was measured at full load.

**Left.** The word takes up to about 1.8 s to reach a batch. So as lateness begins, it can miss a packet that left well before the leak's first stranger.
A review still closes after 5 minutes, or at once on full disks.
