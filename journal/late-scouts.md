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

## A second reading

The system test that had failed now and then passed 40 runs of 40, at a load average of over 100. Three things were left, and a fourth turned up.

| Gap | How it ended | Falsely lost before | After |
|---|---|---|---|
| On full disks a review closed at once | It waits for no more input, but does wait for scouts, which take no room. | 4 | 0 |
| After 5 minutes it closed whatever was unread | It still does, since one stuck shard must not stop all. Missing packets near unread input are then `inconclusive`. | 3 | 0 |
| While a shard changed hands, nobody spoke for its unread seconds. The test of full disks found this. | What was last said holds until every shard has a collector again, for 5 s at most. | 4 | 0 |
| As lateness begins, the word can miss a packet that left well before the first stranger | **A limit.** Loss and then a leak give the very same captures, so any notice reaches back only so far. From the first stranger on none was lost, at five onsets of lateness. | | |

Collectors now tell each other *which* seconds are unread, and not just the oldest. Otherwise a long replay would have made live losses unknown after 5 minutes.

**Cost.** A lossy second that waits is judged twice, and one late trio delays the lossy rows of all. That did break the 10 s. With one collector frozen, and the others strained by jobs of up to 300 ms:

| A live probe's review | Worst time to final, in three simulated runs |
|---|---|
| Waits as for a backlog | 8.7 to 10.3 s |
| Waits only for late scouts, and the second try goes ahead of the backlog | 7.0 to 8.3 s |

## Only input that came on time

**Problem.** When sites returned, healthy paths waited a minute for the backlog to be scouted ([B102](bugs/B102.md)).

In `src/cluster/notices/returning_sites_test.cpp`, eight sites of ten return after 30 s, and jobs then take up to 1.25 s. Times are of a healthy path's 12 seconds around the return, read once a second.

| Change | Worst time to final, s |
|---|---|
| Neither | 10, 11, 11, 12 and 10, in five seeds |
| Reviews wait only for input that came on time | 10 |
| The outage's last seconds go after live ones | 8, but one second was not final when the minute ended |
| **Both** | 8, 9, 9, 8 and 9 |

All four already let no returning lane put a healthy tap under the backlog's rules. With jobs of up to 1.5 s, both took 11 s, and with neither three seconds were not final in the minute.

We expected the first change to be enough, and alone it did nothing in this rig. A trace showed every shard 4 or 5 s behind within 2 s of the return, which led to the second.

The owed seconds travel in the beat's one set, shifted beyond the end of time. A field of their own would be plainer, but would need a new level, and would do nothing until that was raised.

## Scouts go first

**Problem.** Once scouts were late they stayed late ([calm-lateness](bugs/fixed/calm-lateness.md)). After `kill` at the reference load, each survivor's were late for all of the last 30 s, and it kept about 360 verdicts a second for reviews.

We counted the CPU time of each kind of job. In calm, a collector's scouts take 8% of a core with their joins, and its verdicts 90%. So scouting was the wrong thing to give up.

Each row is one run, with those counters built in.

| Option | `kill`: worst time to final; largest collector | `ten-sites`: worst of the healthy paths |
|---|---|---|
| Scouts take spare threads, as before | 5 s; 1,334 MiB | 8.4 to 9.1 s, in earlier runs |
| They go first, while the shard is at most 2 s behind | 5 s; 1,149 MiB | 6 s |
| At most 4 s behind, and freed pages are returned twice a second when late | 3 s; 1,001 MiB | 6 s, and 7 s under a heap profiler |
| They always share the job of an urgent second | | 19 s |
| They share it where the shard's last job took over 500 ms | | Not timed, since `ReturningSites` failed |
| **They share it for 5 s after any live job of over 400 ms** | [See the figures](../docs/performance.md) | |

Sharing was for `ReturningSites`, in which a job takes up to 1.25 s whatever it does, so that scouts of their own made rows take 11 s. On real processes, a round of shared jobs probably took over the second that scouts have.
The row with 19 s had other changes too.

That test has little margin, and the 400 ms were chosen by it. Of its seeds 2 to 9, one fails with no scouts going first, and one with jobs always shared. With a mark of 400, 500, 750 and 1,000 ms, none, 1, 5 and 7 fail.
Seed 1, which CI runs, fails at 500 and 1,000 ms.

Scouting ahead holds more joins, about 3.5 MiB for each shard and second. That is why it stops at 4 s, beyond which the 10 s are lost anyway.
