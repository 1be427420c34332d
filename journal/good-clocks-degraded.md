# Three mixes that degraded good clocks

In each, a row between true sources had `basis: traffic` and a bound of 2 to 17 ms. The bounds held, so no figure was outside its bound.
They were traced with a throwaway build that printed each solve's contradiction, the packets that seemed to arrive before they left, and the claims whose removal ended it.

| Mix | Cause | State |
|---|---|---|
| 1071000315 | Twins were paired by carrier, across a hub that swaps carriers | Mended |
| 1071000471 | Two taps each leaked a different one of three like packets | Open |
| 971000126 | A free clock's slew is charged to two sources | Open, and traced only in part |

## 1071000315: a hub crosses twins

The hub takes what comes from `north-h1` to `ops-h2`, and what comes from `north-h2` to `ops-h1`, in about 16.5 ms. While flows fail over, like packets leave by both hand-offs:

| Probe | Saw it at, in ms |
|---|---|
| `north-h1` | 1356.2 |
| `ops-h2` | 1373.1 |
| `north-h2` | 1374.8 |
| `ops-h1` | 1390.7 |

They left within `copy_spacing`, 20 ms, so `Carriers::split` took them for one packet's copies, and gave each carrier its own departure and arrival. That made delays of −1.7 and 34.5 ms.
The solver rightly found that the first contradicts the sources. Nine such pairs caused the checker's ten faults. Pairs with a smaller gap contradict nothing, but their delays are off by the gap too.

The first guess was a wrong witness in the reverse direction, since those have been the cause before. These were the row's own packets.

Now such a pair gives no delay, where plain packets show that carriers change, a hub is on the way, and no circuits are named. Counts are untouched, and so are copies that left within 1 ms.
No bound is narrowed on a guess: a wrong source moves every packet, and the plain ones still test it.

| Option | Wrong rows of the mix | Why not |
|---|---|---|
| As before | 10 | |
| Leave out only the negative delays | Not built | It keeps the 34.5 ms, and every smaller error |
| A mark on each share, from the carriers' own vote that a hub crosses | 0 | It changes a header that the collectors include, too late for a whole run of the tests |
| **The same rule in `follow.cpp`, from the plain packets** | 0 | Chosen |

The mix still times 98.6% of its packets, and the scores of 40 fresh mixes (from seed 1081000000) are unchanged. The mark is the better design: while a near tap is blind no packet is plain, so the chosen rule does not apply, and such pairs are timed as before.

## 1071000471: two leaks in one run

Every tap at `ops` misses 15% of frames and does not say so. The captures hold these sightings of one acknowledgement, which was sent three times:

| Frame | `ops-h2` | `ops-e2` |
|---|---|---|
| First | Missed | 1.996917 s |
| Second | 1.998488 s | Missed |
| Third | 2.000415 s | 2.000445 s |

The hop samples pair the first at the edge with the second at the hand-off, at −1,571 µs. That one sample, of four on the hop, drops the source of `ops-e2` for every window that holds it.
`spare_sources` forgives a lone early packet only after a declared blind spell, or within 1 ms. Seconds 1 and 2 are spared by accident, since their windows reach back to the start of capture, which is such a spell.

The same captures fit a bad clock: two frames and no leak, and a clock at `ops-e2` that steps back 1.6 ms after 1.990940 s and returns before 2.000445 s. A leak is far likelier, but the sample alone cannot say so.
Forgiving every lone early sample would also forgive a real step on a thin hop, so that was not done.

The third frame shows that the bytes repeat, and a join that knew it would drop the sample. It lies just over a slot's edge, so no probe marked the sample `repeated`. Why the join did not meet it in the next slot was not checked: only a slot's lowest digests are sampled.
A probe that marked repeats across that edge would mend this mix without a guess.

## 971000126: a slew is charged to sources

The hand-offs of `ops` have no source, and slew by 83 ms from 2 to 3 s. In second 4, the leg from `south-h2` to `north-h2` has a bound of 12 ms, though both have true sources.

A route's steps are solved together, so that leg shares a graph with `ops-h2`. The graph has a contradiction of 1,509 µs. No packet between two sources is early, and there is no notice.
Any one of three doubts ends it: the rate of `ops-h2`, the source of `ops-e1`, or the source of `north-h2`. `choose_doubts` tries sources first, so it drops both of those and never asks about the rate.

The captures do not need a bad `north-h2`, and one would not explain them. A packet from `ops-e1` to `ops-h2` at 2.972 s and one back at 3.042 s make a round trip of −2.3 ms by themselves.
So the search for slews probably keeps a limit from the slew's last 30 ms when `north-h2` is among the sources, and clears it otherwise. That last step is inferred, and was not traced.

Trying rates first would mend the mix. But it would let a free clock take the blame for a source that is really wrong, and narrow that source's bounds on a guess. The fix belongs in the search for slews.
