# One assignment problem, and copies of every kind

**Problem.** 0.3.0 had separate rules for a lone packet, a pair and a stream, in `rivals`, `strays` and `cadence`, and still
failed plain cases. A packet sent over two carriers hid the slower one's loss. Three copies at each end counted as three
packets. A path row timed fewer packets than its flow rows.

## The assignment

The pairing was already the right formula. What had grown was the evidence that fed it. Now one pass marks each arrival that a
wildcard could explain, the pairing treats those and possible copies as optional, and a rhythm only supplies ranges to pair within.

| Considered | Why not |
|---|---|
| Least-cost assignment, with a cost for each surprise | Not built. Surprises are correlated: two slow twins are one event, and the cheapest reading times one as the other. |
| Ranges of different widths for different arrivals | Not built. Equal widths keep the pairing one greedy pass, and a stray needs only to block loss. |
| Every optional arrival blocks the losses before it | Built. `heavy-loss` at 1 in 16 fell from 98.39% decided to 98.29%. Only one that fits a sender by chance does. |
| A stream's odd arrivals are all wildcards' | Built. Heartbeats on a carrier that no neighbour took lost up to 25 points of decided packets. |

The first draft passed all but one of the old unit tests, in 973 lines for 1,221. On 3,000 mixes it had 6 wrong for 4, and decided
0.14 points less. I had expected to lose many more of the old rules' cases.

**It did not become a third smaller.** With what the new cases then needed, those files have 1,073 lines, and all of `twins/` went
from 2,313 to about 2,630. Two carriers alone take 270. [The earlier pruning](fewer-rules.md) had already left only conditions that
some test needs, so most of them could be merged but not dropped. No smaller design was measured beyond that draft.

## Two carriers

| Option | |
|---|---|
| A track for each carrier | Copies would be plain packets. But a packet that changes carriers would be lost, and the join would double. |
| Split the group by carrier | Chosen. Each part goes through the usual rules, and only such packets pay. |

The network file alone cannot say whether to split: a tap that sees its sibling's frames also shows one packet on two carriers.
I first believed the file when one carrier delivered nothing. Two of 3,000 mixes then had false loss, from a one-way stream past such
a tap. That case is now unknown, unless answers show that the taps are separate.

Splitting `wan` was the small part. With copies in every segment, mixes of the faults that concern twins had these wrong:

| After | Wrong mixes |
|---|---|
| Splitting `wan`, and keeping copies out of the hops' clock evidence | 53 of 1,200 |
| Echoes across probes, the deep slots for held copies, first arrivals as witnesses | 17 of the same; 52 of 3,000 fresh |
| Echoes over the whole window, no delay where a loose axis hides the first copy, hop samples that all hand-offs cover | 12 of those 3,000; 16 of 2,000 fresh |

Each step was several changes, and they were not measured apart. Most of the last 16 have two carriers.

## Three copies

A run of three identical ACKs and three copies of one give the same records. Taking any probe whose records all had three frames
made about 20 of 2,000 mixes wrong. The habit now needs four flows, or a far stage that sees one frame, or no lone packet at
either end. While a tap overruns, a packet with too few frames counts a sixteenth of a vote against its habit.

## Delays with no finite bound

A path row kept only one far probe's delays, since each has its own unknown offset. Dropping them from the flow rows too would have
agreed, and lost half of the flows' variation. They are now moved into line by what ties the far clocks together. With no tie the
fastest packets are taken as equal, and the bound on variation is the loss wait. `one-way` went from 75.6% timed to 99.9%.

## Mistakes

- In merging the rules for copies I left out that a spare arrival's sender may lie beyond the window. No mix showed it. The
  reference load did, on a cluster whose loose axis had a retransmission leave after it arrived.
- "Any stranger shows that the tap may have missed a twin" let one stray a second put nine tenths of a path's copies in `sent`.
  The tap must now be caught.
- Twins that were held up look like echoes, and turned the shortcuts off: `late-twins` fell from 99.72% decided to 99.52%. Copies
  must now be one packet in 200, which gives 99.70%.
- A tap that saw its sibling's frames, and missed a seventh of them, seemed to prove the taps separate. Its carrier then lost all
  the rest. A third of the packets at that site must now pass on one carrier alone.

## Fresh mixes

At 5cf8381, 26 of 30,000 mixes from 0.3.0's generator had a wrong count or delay, where 0.3.0 had 39 of another 30,000. They ran at
1 in 16, from `--first 8000000`, with a new seed from 900 for each hundred. Wrong reasons were not counted. Eight have rewriting,
and eight more a clock with no source. Of the other ten, five were looked at: slow heartbeats that land on a missing beat, twins
beside a step or queue in the delay, and a copy beside a blind tap. No test builds a second truth for them, so none is excused.

The new generator is harder. Kept to the faults that concern twins, 15 of 1,500 fresh mixes were wrong, 10 of them with two carriers.
Two of the 15 were then mended.

## The wrong rows that were left

3,739 fresh mixes (`--first 6100000`) were kept to those with copies, streams, a leaky tap or a free clock, and no slew, tunnel,
router, traceroute, moved subnet or rate of 2,000 or 20,000. Wrong ones, reasons included, went from 56 to 27. Of 889 others, kept only by rate and not
looked at, they went from 41 to 36. Most of the rest have rewriting or a slewing clock. The steps below were measured on the first 2,000.

| Change | Wrong of 2,000 |
|---|---|
| Before | 27 |
| `ingress` looks 12 s back for a first copy. A few equal delays do not show that taps overlap. One carrier's copy does not deliver the other's. | 19 |
| A tap that is caught hides twins even if it also has a blind spell. The start of a capture had been enough to turn that off. | 15 |
| Only the caught probe is blamed, and only around its misses. Reading far back needs a stranger, and signs of copying. | 16 |
| A nearly silent path asks the first stage without such signs | 10 |

- Always looking 12 s back broke the promise that a usual verdict reads nothing outside its reach. Waiting for signs of copying
  then missed the copies that trail a burst: six mixes. So a path with under 32 packets in 6 s waits for its source's first probes in `ingress` too.
- Beside an outage a leaky tap is not caught, since more is missing than matched. Suspecting it on strangers from known hosts
  alone mended none of four such mixes, and was dropped.
- With no neighbours, twins that both hand-offs saw may arrive as copies. Applying that to runs of three took one mix from 94.9% decided
  to 74.6%, behind taps that only saw each other's frames. It now applies to pairs.
- Mix 6105578 became wrong: a torn datagram over two carriers is called lost in `ingress`. Before, a leak two seconds later had made it unknown.

Decided packets fell by 0.02 points on those mixes before the last correction, and by 0.0001 on the named scenarios. Under callgrind the
matcher took 4,813 M instructions for 4,808 M.

## Cost

Under callgrind, on the reference load with 16 sites, following packets took 1,184 M instructions before the assignment and 1,229 M
at 642f467, of 4,357 M in all. That includes the new look at fragments. Wall times on a shared machine differed by more than that.
