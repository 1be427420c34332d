# Twins that a tap missed, and arrivals that fit by chance

**Problem.** In about 28,000 mixes, 0.4.0 had 47 with one carrier and no slewing clock in which a row hid a loss, counted a packet twice,
invented a duplicate or broke a delay bound. Printing each group's sightings beside the emulator's truth sorted them:

| Cause | Mixes |
|---|---|
| The near tap missed a twin unawares, or as it fell silent, and nothing admitted the twin | 19 |
| A copy passed for a twin: no neighbours, or no earlier stage because of rewriting | 10 |
| A tap that doubles and drops left two packets looking like one and its copy | 6 |
| A twin missed in declared drops had the other carrier's delay, or was one of a close run | 3 |
| A rhythm read into two arrivals of a run | 1 |
| A late beat on a lost one, which is a second truth | 1 |
| Not the pairing: torn fragments, clocks | 7 |

The pairing formula was right in all of them. What fed it claimed too much.

## Suspicion is enough

A wildcard was admitted only for a tap that was *caught*, by the evidence that it takes to blame one, and only in the row's own second.
An outage beside the leak, one slow packet or the second's edge defeated that.

| Option | Result |
|---|---|
| Any stranger from a host that the tap sees | Mended the leaks. But a stray flow may share a host: `strays` got two short paths, and `leaky-edge` lost 0.2 points of decided packets. |
| The same, needing a known flow or three hosts | `strays` was whole again. Subnets that had just moved now cost healthy paths up to 0.4%. |
| Only the signs that stop a tap vouching | Those paths were whole, and three mixes were wrong again. All three had an arrival too many. |
| Those signs for any arrival, and one stranger in a known flow for an arrival too many | Chosen. The weak evidence can cost only a count of duplicates, and never a distinct packet's fate. |

Where there is an earlier stage it often shows the missed twin outright, so it is asked whenever an arrival is spare or grossly odd.

Packets that take 6 to 12 s look like strangers. A suspicion therefore reads 12 s back before it stands, and falls if that explains
three quarters of them. Witnesses alone never start one: late ones made false suspicions in three of 6,000 mixes.

That look was at first taken on every attempt at a verdict, also while a probe had yet to report and all its packets seemed missed. It broke the 10 s promise in
8 of 60 seeds of `simulate --mode overload`. It now waits for the reports, and is skipped where a blind spell explains every stranger. Those 60 seeds then
run the same with it as without.

Two later corrections:

- Strays from one known host made a standing suspicion, and `strays` was short at 3 of 20 seeds. A leak that is not proved must now take one packet in 100 to
  put a usual delay in doubt.
- On a thin path a leak may take a twin and nothing else. So where no earlier stage vouches, arrivals too many are copies only once the share of twins
  in their flows makes that less likely than 1 in 64. That mended three of eleven wrong mixes with leaks, most of them on paths thinner than `mix.py` gives a leak.

## The other carrier's delay

In `end_to_end` two carriers give two usual delays, and a missed twin that left 13 ms after a lost packet passed for that packet on the
slower one. Doubting every such arrival would lose all packets while a tap drops. Sorting the neighbours by the hand-off that they
passed removes the ambiguity, and narrows the ranges: `declared-drops` went from 99.46% decided to 99.56%.

My first version also counted a hand-off with few neighbours as an odd way, which cost `offload` 0.2 points. I had blamed the suspicion's margin,
and made that statistical to no effect.

## Chance fits

A stream whose beats sometimes stray will put one on an empty beat, at a rate that follows from the strays and the empty beats in the
window. That many arrivals, and enough more for one chance in a million, now prove nothing. They are taken from the fastest and the slowest,
so a wrong one that remains cannot move the row's least or greatest delay. Counting arrivals that only just missed the range as strays cost
`lone-heartbeats` 0.36 points. Leaving them out cost nothing, and mended the same mixes.

With no neighbours, two arrivals were two packets unless they had caught up with each other. Now they must be spaced like two of the senders, within 5 ms.
That made two rules idle, a second try at pairing within the whole loss wait and a look at the next stage for copies. Without them the
named cases and 595 thin mixes with two carriers came out the same, so they are gone. Seven more rules that I tried to drop each failed a test.
Three others failed none, but only make the pairing claim less, and stayed.

## Results

The sets are mixes from `scenarios/mix.py` with many twins or a stream, and a tap that misses packets, copies or a second stream. They leave out two carriers,
slews, moved subnets, public NATs, routers, traceroutes, torn fragments, slicing and the highest rate. About one mix in 13 qualifies. Each set was fresh when run, and then
used for the next step. From the fifth line on, the builds also have new rules for clocks and copies, which caused some of the failures. The count is of mixes with a hidden loss, a double or short count, false duplicates or a broken delay bound.

| Build | Set, from `--first` | Mixes | Wrong |
|---|---|---|---|
| 0.4.0 | 7000000 | 3,000 | 16 |
| Suspicion, keeping step, hand-offs | The same | 3,000 | 8 |
| Close runs, a silent tap | 7100000 | 3,000 | 3 |
| Chance fits, the ends of a capture | 7200000 | 4,000 | 2 |
| Only the signs that stop a tap vouching | 7300000 | 4,000 | 5 |
| Weak evidence for an arrival too many | 7400000 | 4,000 | 7 |
| Two rules dropped | 7500000 | 4,000 | 5 |

Three of the last twelve were runs 2 ms apart, with a copy standing in for a lost packet. They looked like a second truth, but were not: other runs
had copies too, folded into their records, where the search for echoes did not count them.

## Cost

Looking for leaks takes 1.25% of the matcher's instructions, under callgrind on `matcher_bench live` with 12 sites of the reference load.

With one seed, five named cases decide less than in 0.4.0 by up to 0.05 points, all in packets that have a twin or pass a leaking tap:

| Case | Before | After |
|---|---|---|
| `oversubscribed-mirror` at 1 in 1 | 99.861% | 99.819% |
| `overrun-doubling` at 1 in 16 | 99.368% | 99.349% |
| `repeats-in-a-queue` at 1 in 16 | 99.700% | 99.684% |
| `leaky-edge` at 1 in 1 | 98.882% | 98.872% |
| `spraying` at 1 in 16 | 100% | 99.991% |

`blind-site`, `declared-drops`, `offload` and `unknown-tag` gained about 0.1 points each. The code did not shrink: two rules went, and more came.

## The last nine

A later sweep of 30,000 fresh mixes left 40 with a wrong row. Nine were missing rows, hidden losses, wrong delays or false duplicates, and
they had eight causes. Two more were looked at on the way.

| Mix | Cause | Change |
|---|---|---|
| 3208440 | Repeats in doubt were counted like a flood, at one probe only. What only the other carrier brought had no row. | Each passage counts at the probe that saw it first. |
| 3226604 | The same code counted a doubling tap's frames as duplicates, which the second before had counted too. | Repeats in doubt count no duplicates. It is also mended by not taking a capture's start for a break in it. |
| 3211169 | A twin that the source dropped arrived 8.7 s later, and passed for a copy. The search for senders went 12 s back, and that for drops only 4 s. | Both go equally far. |
| 3227006 | While a far tap was silent, four answers took one delay on both carriers. That outvoted nothing, and the taps were taken to overlap. | It takes eight. With fewer, the earlier packets decide. |
| 3210663 | A twin from before the window delivered the last packet of the traffic, after 813 ms. No neighbour showed that to be odd. | With no neighbours, a delay over 400 ms is odd if other arrivals also lack a sender. Healthy slow paths read no further back. |
| 3212538 | Both twins were held up, one past the loss wait. The neighbours' range gave the first one's arrival to the second. | The range does not apply to such a pair. |
| 3229850 | A beat that took 794 ms gave a lost one a delay below all others. | That arrival is untimed. |
| 3222010 | An edge came back from silence still leaking. Its strangers were put down to the silence, so a missed twin was a duplicate. | No duplicates for 400 ms after such a spell. |
| 3214783 | A slot's edge split a tap's three frames, which looked like a missed twin. | Frames within 1 ms are one packet there too. |
| 3224767 | The emulator foresees what `analyze` will hash from an IPv6 frame, but the sliced hand-offs see only a tunnel's IPv4. With `ipv6_share = 0` the mix passes. | None. The emulator is at fault. |
| 3220032 | A packet took 1.978 s, and landed within the range of its lost twin. It is reported lost. | None. It is of the kind under "Limits", but no test builds its second truth. |

For 3229850 I first asked for 20 ms below the fastest neighbour. That did nothing: one neighbour had itself been 67 ms faster than the rest.

On 419 related mixes, none was wrong before or after, and the same 21 were short. The 30 named cases with twins, copies or blind taps gave the same figures with one seed.
