# What the clocks cost

**Problem.** At a quarter of the reference load, clocks took 0.94 of the collectors' 4.2 cores (one run, on a busy machine). Nearly all of it is for the lanes of four sites with no source.
Such a lane solves its clocks six times a second. The bench's probes read streams, whose clocks may slew, so they also meet searches that an interface's stamps are spared.

**Method.** Callgrind around `Matcher::judge`, in `analyze` of eight sites for 8 s at 30,000 packets/s, one site with no source. `Timing` took 992 M of its 2,130 M instructions.
Every step gave the same rows, byte for byte.

| Step | M instructions saved | Kept |
|---|---|---|
| Place a hop on true time only if that could be tighter than its own two clocks | 71 | Yes |
| Stop looking at a hop once one packet has crossed it quickly | 27 | Yes |
| Remember the graph's readings and movements, by instant | 28, before the first step took the same repeats | No |
| Remember each pair's excursions, steps and bends for the lane's other segments, by a hash of its limits | 24 | No |

The last two are in 58e8d208. We had guessed that they would save a quarter. But the search for excursions was spared only a third of its work, and hashing took much of that back.
Each segment adds its own packets and may have its own horizon, which is the likely reason that so few limits were the same.

That left `Timing` at 893 M: building the graph took 436, of which slews were 232, and reading it 182.

## One graph for a lane's second: it lost

We built a graph from witnesses alone, once for the lane and once for each free site, and let all segments and both directions use it (in cd65bbf7).
A segment still got its own graph if the shared one showed a step or slew, or if its own packets showed one, contradicted it or would tighten it by 5%.
We guessed that it would halve the cost. `Timing` fell to 852 M, and about 25 of the 41 saved came from reading the graph on a grid of instants.

| Of 346 segments | |
|---|---|
| Shared graphs built | 146, at 2.0 M each with their traffic. A segment's own took 1.6 M. |
| Used a shared graph | 242 |
| Needed their own: the shared one was not calm | 44 |
| Needed their own: their packets seemed to show a step | 49. Of these, 41 were between edges, where no other direction can show that a run of slow packets was only a queue. |
| Needed their own: their packets were tighter | 11 |

So 250 graphs replaced 346, and checking cost over 50 M. Bounds across the WAN stayed the same, and those of hops narrowed by 13% at the median, probably because fewer crossings call in more hop samples.
It was not tried on clock faults, or live, where segments that settle at different times share nothing.
To win, it would have to clear a run between edges by the hand-offs' traffic, and hand its own findings on to segments. Both change what counts as a step.

## Searching and reading less

| Step | M instructions saved | Kept |
|---|---|---|
| Search a hop between two free clocks from one end only, if that finds nothing and all its offsets are within 2 ms. Leave each search once its result is sure. These were measured together. | 151: slews 98, excursions 36, steps 10, hop samples 7 | Yes |
| Where a thin hop would have the graph read at 15 more instants, add the most that quiet slews could do instead, if that is under 2% of the bound | 34 | No: see below. |
| Put those instants on a grid, so that pairs share them | 15 | No. It moved hops' bounds by up to 4% either way. |

`Timing` now takes 707 M, a fifth less, with a quarter fewer missed branches. The bounds of hops did not change from the 1st percentile of the ratio to the 99th. Across the WAN, new over old was 0.95, 1.00 and 1.02 at the 1st, 50th and 99th.
The 633 mixes with a clock fault among the 2,000 from 9310000 scored the same before and after, line for line. The same 21 fail.

What is left is flat: no function has over a seventh of it.

## Two of those steps narrowed bounds

The mixes leave a WAN's bound much room, since their paths are nearly symmetric. So we compared the solver before and after on 40,000 lanes of the unit tests' lab, five pairs each.
Half had 99.8% of the round trip one way, and four in five had a slew, a step, or a step and back.

| Step | What we found | What we did |
|---|---|---|
| Reading only the ends of a second | Five pairs newly escaped their bounds, by up to 4.9 ms, where a clock stepped and came back. The 15 instants had covered more than quiet slews. | Undid it |
| Searching a hop from one end | 890 of 80,000 hops' bounds narrowed, some to a quarter, though none newly escaped. The search for a bend is no mirror image. | The first end also looks for the other's bend |

With both, no bound was 0.1% narrower than before. The figure of 707 M is from before these, and was not measured again.

## Slews at the end of a hop's packets

In 24,000 lanes, two pairs each, a slew of a twelfth caught up to 12 ms of a hop's first or last packets.

| Rule | Pairs outside the delay's bound | Furthest |
|---|---|---|
| Doubt a hop whose first or last limit is 0.2 ms slow | 4,382 | 0.65 ms |
| Also keep that packet where its bin has one that is 0.2 ms faster | 3,003 | 0.51 ms |
| Also doubt a fast one, and ask before limits are outvoted | 1,145 | 0.29 ms |
| Keep it where its bin has one that is 20 µs faster (kept) | 1,020 | 0.14 ms |

The rest moved by about 0.2 ms or less, as a LAN's queue does. Doubting those would cost thin hops their bounds whenever an end packet waited.

## A step and back that queues blur

Of the lab's 200,000 pairs, 63 had a delay outside its bound, 50 of them where a clock stepped and came back. Their stamps showed three causes that could be fixed.
A packet that met a queue cut a dip in two. Only a hop to another probe bore a run out. Or a leg with much jitter refuted what it could not have shown.

| Rule | Pairs outside the delay's bound | Outside the variation's | Of 40,000 with steady clocks, 5% wider |
|---|---|---|---|
| Before | 63 | 264 | |
| Grow the clearest dip over its neighbours | 55 | 242 | 349, from dips with only a few neighbours |
| Take the dip around the fastest packet, and drop its limits | 56, two of them new | 199 | 25. Some slews lost their bounds. |
| Such a dip only widens the bound, and the nearest packet may bear out a lone one (kept) | 53 | 182 | 25 |

The rules were tuned on these same pairs. Those of the rest that we looked at move by a few times the jitter or less, or catch only a few packets. The `SecondTruths` tests build a steady clock with the same stamps for such cases.

## A second reading, on new lanes

That sweep was not kept, so the model that reviewed the change wrote another, `random_lane_test.h`. Its steps last as little as 50 ms and its hops carry as few as 10 packets a second, so its counts do not compare with those above.
It found no fault in the rules above, and three more causes. `solver_bench --benchmark_filter=escapes` runs it.

| Rule, each on top of the last. Seeds from 0, 200,000 pairs. | Delay outside | Variation outside | Of 160,000 with a faulty clock, 5% wider |
|---|---|---|---|
| Before | 145 | 334 | |
| A run that is plainly faster one way and slower the other is no change of carrier, so a hop with no packet in it does not clear it | 139 | 326 | 16 |
| One packet of another leg that moved as far, in the run or next to it, confirms it | 122 | 308 | 191 |
| A contradiction widens the bound by the limits' whole overlap. It had added half. | 109 | 308 | 1,409 |
| That one packet outweighs level ones further from the run, but only widens the bound (kept) | 100 | 294 | 2,151 |

No bound of the 40,000 pairs with steady clocks grew by 5%, and no pair newly escaped. On seeds from 1,000,000, which were first run afterwards, delays outside fell from 133 to 105, and variations from 305 to 288.
Of the 363 mixes with a free clock among the 1,200 from 9310000, one changed: 41.7% of its figures are degraded, where 41.0% were.

| The 105 that are left | Pairs | Furthest outside | A steady clock gives such stamps with |
|---|---|---|---|
| The clock moved by under 0.5 ms, or under four times the WAN's mean wait | 82 | 3.6 ms | Queues or routes that change both ways |
| It stepped and came back around at most two packets of each leg | 14 | 17 ms | A queue, or a shorter route |
| Only one direction of the WAN had packets in it, beside a source | 2 | 7.7 ms | Another carrier |
| Near those: runs of slow packets with at most one fast one, a step of 0.53 ms, and a slew of 85 µs | 7 | 15 ms | |

`SecondTruths` builds both truths for the first three classes, though not for each pair. The variations that escape were not sorted into classes.
