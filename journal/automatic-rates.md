# Automatic rates

**Problem.** In a trial on real traffic, by a model, 17% of flows had a figure in a given second while the probe used 0.7% of its budget.
One rate for the whole network must suit its busiest probe and its fastest flow.

## What a rate is made of

| Option | Outcome |
|---|---|
| Each record states the zero bits of its selection hash | Not built. It costs about 2 bits a record and a field in every sighting, and traces and hop samples would not nest with it. |
| Select everything, and halve a flow by its digest's leading zeros, as shedding did for a slice | Built. A record's level is free, since it carries its digest, and every rule already asked one question, `Shedding::keeps`. |

So shedding is now the case in which all of a slice's flows have the default rate. The one-bit watch mark stays for fixed rates: a verdict cannot work out a
record's selection hash, and a path's row must know which records the base rate chose. Automatic rates never set it.

The price is that thinning sees only a packet's core, and that the probe makes a digest for every packet.

## How a slice states it

A far probe must state a flow's rate even when it kept none of that flow, so a rate cannot ride on the flow's run. An empty run would store a key of 14 or 38 bytes.
A list of hash prefixes takes about 13 bits a flow, and a collision only thins another flow.
A flow is listed even if all its packets happened to be kept. Otherwise a lucky packet stands only for itself, and lost ones weigh too much. That costs 1.3 points below.
With 600 slow flows and 4,079 losses, flow rows stood for 4,400 without it and 4,272 with it: one run, and within chance.

Stating a rate once a second would cut that cost by four. It was not built, since a lost batch would then turn thinning into loss.

## Sharing the budget

`sojourn scenarios FILE --one-in auto`, on two sites with two hand-offs each, for 16 s. Each probe has the reference load's 400,000 packets/s, 12,500 flows and 5 Mb/s.
One seed each. The share counts every flow's active seconds, from the first second on.

| Way | Flows' seconds with a timed packet | Samples in path rows |
|---|---|---|
| By lane: each direction gets the same number of samples | 40.7% | 1,385,272 |
| By flow, with a quarter for the lanes' even samples (chosen) | 67.0% | 340,930 |
| By flow, with an eighth | 69.3% | 165,410 |
| The chosen one, with paces averaged over 4 s and not 12 | 65.8% | 340,788 |
| The chosen one, with allowances that settle in 64 slots and not 8 | 64.7% | not noted |
| The chosen one, with twice the budget | 93.2% | 691,552 |

Sharing by lane is the same code with `even_part = 1`, so it has no commit of its own. With no part for lanes, a path's row would fall to the rate of its fastest flow, which leaves it a few samples.

That missed the goal of 90%. The budget, less the room for a backlog, held about 30,500 records a second, or 2.4 for each flow. Random sampling needs 2.3 for 90%.
But by the cost model the lists took about a quarter and the even samples a fifth, and then the sparser end's rate wins.

## Room for a backlog only while there is one

The figures above left 36% of every batch empty. Now a probe aims at 90% less 500 bytes, and at 62% while more than six batches lack a receipt.

| Aim, on the same load | Flows' seconds with a timed packet | Samples in path rows |
|---|---|---|
| 64%, with every rate stated (below) | 65.7% | 340,886 |
| 85% | 77.0% | 356,826 |
| 90% less 500 bytes (chosen) | 79.3% | 367,106 |
| 90%, with an eighth for the even samples | 82.1% | 183,638 |

Collectors pay with about 40% more records. At a quarter of the load, keeping a flow whole up to 1.4 times its allowance gained nothing (50.6% against 50.7%).
Without the 500 bytes, batches of 350 bytes went `over_budget` by chance.

On kernel traffic with two probes on 100 Mb/s, a 30 s cut was final after 21 and 22 s (20 s before), and the site's busiest 100 ms took 0.87% of the link (0.88%).
On 10 Mb/s it took 0.84% in catching up and 0.74% with 5% loss. Those are single runs, with no brief cuts.

## Lists cross the link once

One slot's list of thinned flows is nearly the last one's. The report link already remembers keys, so it now remembers those entries too, and sends one bit for each (`batch/list_coder.h`).
Stored slices are unchanged, so a lost batch still cannot turn thinning into loss. Putting a rate into its flow's run was not built: it would spare only the flows that have a record in the slot, which are under half.

The same load for 30 s, with a seed that nothing was tuned to. One run each.

| | Flows' seconds with a timed packet | From the seventh second on |
|---|---|---|
| Before | 84.7% | not noted |
| After | 89.3% | **92.5%**, and 89.5% in the worst second |

The earlier runs of 16 s gave too much weight to the start. In its first five seconds a probe spends much of its budget on its flows' keys, and at a quarter of the load only 59 to 77% of flows were then timed.
Collectors pay with about 20% more samples.

## Why fixed rates keep their watch marks

A watched flow's path sample could be those of its records that start with so many zeros, which needs no mark. But a probe that does not take the flow for watched selects by the other hash.
That happens beyond a NAT, where a DSCP is remarked, and while a new network file spreads. The two ends would then keep different packets, where the mark lets them compare at the base rate.
The spools of 0.6.0 have marks too, so the matcher could not drop its rules for them. This was argued, and not built.

## Flows with one core

Thinning went by the leading zeros of a digest, which depend on the core alone, and a datagram's core lacks its IP ID so that it survives a proxy. A fast flow that differs only in its IDs was therefore kept whole or not at all.
In one capture such a flow was 98% of a path's packets and lost 2%, and the path's rows showed no loss and no doubt.

| Option | Outcome |
|---|---|
| A path's row compares its records with its count of packets, and has `over_budget` if a quarter is missing (`match/rows/shortfall.cpp`) | Built first. Of 2,163 thinned path rows in the 84 built-in cases it marked 17, all in `identical-flood`. But the flow had no figures, and a smaller share went unnoticed. It stays for flows whose IDs do not change either. |
| Put the ID into every datagram's core | Not built. A proxied datagram would match no trace, and read as lost. |
| A probe hashes the ID into a digest once the core repeats | Not built. Loss or a second hand-off changes what each end has seen, so they would disagree: false loss. |
| Stir the ID into the leading bits of every IPv4 datagram's record, in a way that a reader can undo | Built, in 02d3fe75. It needs no new field, and measured the flow. But the two sides of a device that gives new IDs then keep different datagrams. Of 48 captures with such a device, 5 had false loss, where none had before, and in one all 88 real losses of other flows became unknown. |
| A slice lists the flows that it thinned by ID | Not built. A flow that repeats only some of its data would change kinds from slot to slot, and a NAT gives it a second name. |
| **A slice lists the cores that it thinned by ID** (`batch/shared_cores.h`) | Chosen. A flow's rate is stated as before, and datagrams with cores of their own are thinned as before. |

A hand-off that does not see the flow cannot list its core. If it thins a whole direction, it may have left out a stray datagram by that core. Comparing only what both ways keep would hide the flow again.
So rows count the datagrams that their IDs chose, and a missing one is `over_budget`.

The same 48 captures were then made with constant data in the flow that gets new IDs. Before any change, 4 of them had false loss, up to 15,000 packets. With the lists 6 had, of 1 to 4 packets.
The second rule of `match/fate/thinned_by_id.cpp` ended those.

## What went wrong

| Found by | Fault | Change, and what it gained alone |
|---|---|---|
| A mix with trailing copies | A packet was kept in one slot and its copy shed in the next, so it voted against the tap's habit: 30 rows with false loss | Surveys pass over what some of their blocks would shed: none |
| Two mixes with a copy on each carrier | One hand-off's sparser rate passed for a leak: 236 rows with an untrue cause | That rule asks `keeps` too: none |
| A sixteenth of the reference load | Peaks of traffic that fits on average were thinned, and path rows had 90.5% of the packets | Up to 3 s of the budget may be borrowed: all but 2 of 2,426,198 |
| One flow of 10 million packets a second | Each probe held about 500 MB of samples | `TorrentGate` thins it as it comes. For half a second of it, `analyze` then peaks at 198 MB for both probes. |
| A mix with copies 50 ms late | A kept copy of a packet that was left out timed a hop: 24 rows called good clocks degraded | Such a hop sample counts as repeated: none |
| Three seeds of four cases with hubs | A leg or transit with no sample had no row: 205 missing | It keeps its row: none |
| 30 sites on 20 Mb/s | Directions had rates of their own but no slices to state them in, so the sparsest applied to all: 998 samples | They share one rate: 5,915 |
| Two sites on 20 Mb/s | Lists took what records could have had: 1,255 samples in path rows, and 2.9% of flows' seconds | Even samples come first: 4,902, and 9.6% |
| Two mixes with internet traffic, once batches were fuller | Records crowded out traces, and losses became `inconclusive` | Traces have their quarter before records. A sixteenth, or what the even samples need, was too little. |
| Reading the rates of a first run | For 3 s after a start all flows were new, and were thinned like a scan | No flow counts as new in the first second |

A steadier allowance was expected to waste less, since two ends compare at the lowest rate of several seconds. It lost 2.3 points: following the load's swing matters more.

## Details that the manual leaves out

- To halve a flow, a probe keeps the digests that start with one more zero bit. Its records leave those zeros out and carry as many more bits, so false matches get no commoner.
- A verdict takes the sparsest rate that any probe of the segment's two stages gave the flow, over all the slots that it reads. No flow is thinned below its path's rate.
- Directions share one rate once a slice for each would take half of the budget.
- Frames on no lane are traced in up to a quarter of the budget, which records give up. A packet whose trace had no room is judged like one that left no trace.
- A path's shortfall of samples counts only if chance would explain it in under one row in a million.
