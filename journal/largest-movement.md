# A bound allows for the largest movement of a clock

**The problem.** Eleven tests had a delay, its variation or its second outside the stated bound. In each, the code took the likeliest movement of a clock.

## What was built

| Rule | Ends | By itself |
|---|---|---|
| A live delay between sites waits 2 s for notices, in a network of three sites or more | [B141](bugs/B141.md) | The median time to final rises to about the p99. [Performance](../docs/performance.md) has the figures. |
| Once a free clock's variation may be off by 2 ms, its bound is twice the delay's | Mixes 430000119, 664000280, 664001303 | Also 2 of B49's 8 seeds, at most: it was measured together with the first form of the next rule |
| Packets that make a round trip negative widen the bound | B49's 8 seeds | Of 50,000 fresh pairs (seeds from 2,000,000), delays outside their bound with no second truth went from 4 to 3, and variations from 3 to 2. Degraded pairs among healthy lanes stayed at 4,675. |
| Two pairs of probes whose packets do not overlap in time may have a step between them | Mix 911001111 | Only bounds that are already degraded grow |
| A silence of all a site's free taps, beyond the packets that other clocks bear out, may be a step | Mixes 214003472, 664000642 | In 664000642, 7 of 17 copies are now `repeats` |
| chrony's error grows from its last update | [assayer-5](bugs/fixed/assayer-5.md) | Up to 120 µs a probe at a poll of 16 s, by the rule's arithmetic |
| chrony above stratum 4 is no source | A server in `local` mode | A true source at stratum 5 is refused, with the reason |
| One early packet starts a dispute on a lane that has no other | [sifter-7](bugs/fixed/sifter-7.md) | |

## What failed, and wrong guesses

- **A lone impossible packet was not enough for B49.** It mended 2 of the 8 seeds. In the others a run of 200 to 400 µs was plain on a hop, and a WAN's jitter "refuted" it. A negative round trip is proof, so nothing may refute it.
- **Ordering packets by the suspect's own clock** took a lasting step back for an excursion, since that clock reads the same twice. Both clocks' orders must agree, and across a WAN the packets that are under way are left out.
- **One seed needed a step that both ends of a hop made together.** It moves only the packet in flight, so dense traffic cannot refute it.
- **Stating `time_error_ms` alone left false loss** in 214003472: 140 rows became 29. The matcher looked for a packet's other sightings only within its usual slack. The silence is now added to the batches' axis error too.
- **Marking the whole capture** was not built. A thin capture whose last pings are lost would have had `clock_uncertain` on every row. Only the seconds beyond the silence are marked.
- **The first other stamp of a packet is not the nearest.** Very late packets then seemed to bear nothing out, and mix 209 left 943 copies as `repeats`.
- **Lowering the count of early packets did not mend sifter-7,** because the notice ended 3 s later and the lane's next sample came after 8.
- Mix 932001481 looked like a clock's too. A step back hid a packet's first copy from both taps, and the second carrier's copy was timed in its place, rightly for that copy. The rule that doubts an arrival after a blind spell came meanwhile. Of 100 seeds of the mix, 28 were wrong on a build from before it, and none is on one from after.
- Mix 664001257 was filed here, but both of its clocks are sound. It is a twin's.

## The remainders

[B49](bugs/B49.md), [B141](bugs/B141.md) and [sifter-6](bugs/fixed/sifter-6.md) say what became of theirs.

The status had been seen to name healthy edges while a site's source was lost. Live, with a source that expired, it said for 15 s that an edge's "hops leave 126 to 215 µs of error", of which 105 to 174 were the lender's drift.
A borrower's lender is now named when its own error is over half. The jumps in delay, which we had first suspected, played no part in that run.

## What the wait did to the scheduler

Seed 2 of `simulate --mode overload` was already failing after a change that only moved a few bytes. With the wait, `ReturningSites.HoldUpNoLossOnAPathThatStayedInTouch` failed too.

| Change | `ReturningSites`, seeds 1 to 8 | `overload` | Kept |
|---|---|---|---|
| Under strain, no second is tried before its loss wait ends | All pass | Seed 2 failed on one build and passed on the next | Yes |
| That, and a collector that keeps up takes a shard off one that is 3 s behind, though it has a backlog | 7 fail | Seeds 5001 to 5030: none fails, against 1 with neither change. Calm groups over 5 s fall from 1,273 to 657. | No |
| The same, only if it lately had time for its backlog | 2 fail | Seed 2 failed | No |
| Giving a taken shard back once the taker is late | No change | No change on three hard seeds | No |

A trace of seed 2 showed one collector full of live work for 18 s, while the other two spent their time on backlogs. Moving shards mends that, and does harm where all three are full.
We infer that the taker then leaves seconds unscouted, which hold every review open. So scouts need jobs of their own first.
The commit "Let a full collector's shard go to a peer that has time for its backlog" (9ed3658d) has the third row.

`LateScouts.KeepLossesOnTimeThroughAFailover` needs scouts to be late, and with less work they no longer were. Its jobs went from 400 to 600 ms, with the same demands.
