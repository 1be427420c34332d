# One queue of lane jobs

**The problem.** When ten sites returned from a 30 s cut at the reference load, thousands of rows were late, collectors passed 1 GiB, and probes were often told to drop samples.
A cut-off second cost up to 5 times a live one: it was tried at every slot, judged for readers, judged newest first while "pressing", and judged on a guess that its review would close unchanged.
A shard had one matcher and one job at a time, so a slow verdict made its scouts late, and that made every lossy row of every shard wait for a review.

Rationing that work (rests, trickles, turns, a share of a thread) had mended `kill` and made `ten-sites` worse. So the rule is now that **waiting costs nothing, and being late adds no work.**

## What was built

| Part | Does | Replaces |
|---|---|---|
| `judging/lane_plan` | Tries a second once as its loss wait ends, parks it on what the try awaited, and gathers a backlog into runs that are scouted and then judged once | `agenda`, `waiting_room` |
| `schedule/job_queue` | Scouts, live seconds, backlog. A job is as many lanes' errands as make 25 ms, by their measured cost. | `dispatcher`, and the scheduler's rules for the backlog's share |
| `judging/lane_work` | One matcher a lane. Scouts share it, and get a deputy only while it is kept away for over 250 ms. | One matcher a shard |
| `judging/shelf` | A batch is read once for all of a shard's lanes and judges. | |

It also mends a re-read: a hub's slice has a 64-bit peer, which was passed as a 32-bit site, so the read always failed and the matcher was thrown away twice.

## Options

| Question | Option | Outcome |
|---|---|---|
| Scouts' matcher | Always their own | Not built again. A trial had taken 150 MiB more at the reference load, which was put down to copies of slices. But every look of a scout joins its window, so that was a second set of joins, which sharing bytes would not have saved. |
| | **The lane's, and a deputy while that is slow** | Kept. Only a slow lane is joined twice. |
| | No scouting ahead of a lane that is 4 s behind, to save memory | Built, and removed. It makes scouts late just when a second judging of every lossy row can least be afforded. |
| A job | One lane's second | Not built. 1,000 sites would wake the loop 30,000 times a second. |
| | Errands of one shard | `ReturningSites` failed: with jobs of up to 1.25 s, live seconds filled every thread for ever, and 3 to 5 of 12 seconds never turned final. |
| | **Errands of any shards, by measured cost** | Kept. A lane that is dear goes alone, and a job that runs over hands the rest back. |
| A live second's first try | At every slot, as before | Since [B141](bugs/B141.md), a delay between sites cannot settle for 2 s, so all but the last gave only `egress` and `ingress`, in a block of their own. |
| | When the loss wait ends, 2.25 s on | At the reference load: median 2.73 s, p99 3.28 s, 7.09 cores, 899 MiB, in one run on a host that kept the cores waiting for 169 s. |
| | **When the wait for notices ends, 2 s on** | Kept. Lanes with no loss settle a slot sooner, which splits the burst. With two sites it is still the first slot. |
| The backlog's second pass | Read it from the disk again | Seeds 2 and 8 of `simulate --mode overload` did not catch up in 80 s. That mode charges a job for the bytes that it reads. |
| | **Keep up to 2 MiB of a shard's old batches** | Kept. Seeds 1 to 12 pass. It serves thin lanes, whose batches cost more to find than to judge. A heavy backlog overflows it, and is read twice. |

## What failed, and wrong guesses

- **The first build failed `ten-sites` worse than before:** 21,251 late rows, 1,076 MiB, and probes kept 1 in 4. All 16 shards of each collector stayed late even then. We could not trace it at the full load, and changed six things that a quarter load on a crowded machine showed or reading suggested. They were not measured apart.
  - Scouts stopped beyond 4 s of lag, as above.
  - A second that woke after its joins had gone restarted the lane's whole join. Such latecomers now get a judge of their own.
  - The last seconds of an outage arrive newest first, and each read a whole window only to be deferred. They now go to the backlog.
  - One old second sent all of its lane's overdue ones to the backlog, and its age counted as lag.
  - A thread stood idle until the loop had seen to all shards.
  - A second whose far end was away got provisional rows twice.
- **A deputy kept itself alive.** Each of its errands renewed the lane's mark as slow, so an overloaded collector went on joining everything twice.
- **A second that got any input while in hand was tried again.** During a catch-up that is always so. Only a try that read a gap needs it.
- **Waiting for a hole to fill deadlocked full disks,** which admit a backlog only as its reviews close. There, input is scouted at once.
- **One stalled shard still delayed the others by 440 ms.** Strain put off their first try by a slot, and the stalled verdicts' ages made the others wait for company in a block.
- A second model's reading found that lanes of unknown cost counted as free, so that one job took them all after a failover or a return. It also found a latecomer that could turn final unscouted, and a second that nothing woke once its review had gone back.
- With no seconds that are partly final, `recover` said "No second is lost" of time that answers then named as lost. It had listed that time only while some probe was unheard.

## Left

- **The design as it landed has not run at the full load.** The one such run was of the first build, above.
- A backlog that overflows its shelf is read and joined twice, so being late still adds that much work. Seed 773007 of `overload`, which passed before, does not catch up in time.
- A calm collector's memory is no smaller: 899 MiB at the reference load, in that first build.
- A lane's job is not split by direction.
- Each lane of a hub decodes that hub's traces for itself, where a shard's lanes shared them.
- A late shard still thins every probe, and slows its trio's queries.

## At the full load, as it landed

[The manual](../docs/performance.md#today-beside-080) has three runs of 5f04ba5c, and [the earlier figures](earlier-figures.md) three from before the queue, on other seeds and another host.

- **It helped the calm loads.** The reference took 6.7 to 7.4 cores, from 8.0 to 8.7. The backbone no longer collapses at 0.125 or 0.15 in most runs, though each collector takes about 170 MiB more than 0.8.0's.
- **It did not mend `ten-sites`, which it was built for.** The other sites' worst was 9.1, 35.5 and 9.1 s, from 10.2, 10.7 and 5.6. The peak was 1,034 to 1,242 MiB, from 995 to 1,156, and probes thinned in every run.

Neither that nor the two stalls of 35 s, one there and one on the backbone at 0.15, has been traced. Calm memory is unchanged, the backlog is read twice, and stage 5 is not built, so those are the first suspects.

Two system tests then failed in one whole run of two. Each took a replay's newest second being final for the whole of it being final. Live seconds go first, so that was never promised.
They now wait for all of their seconds, and their assertions are unchanged. Nobody else has checked that change.
