# Pairing packets across a NAT

## The problem

Since [selection went by the core](hashing-the-core.md), both ends kept the same packets across a NAT or a firewall that renumbers TCP. But the join went by flow, so the loss rules found them only to call them unknown.
`docs/nat.md` has the result.

## Where to pair

Only the last was built. The others were argued.

| Option | Why not |
|---|---|
| Key the join on the core, with a flow for each sighting | Every network would pay in memory, and one payload sent to many hosts would become a crowd of twins |
| Learn each flow's other name, and file later records under it | Cheapest, but a verdict would depend on what a collector had seen before, so replicas and `analyze` could differ. A flow with one sample would never be paired. |
| Call them delivered in the loss rules | A prototype gave 8 wrong mixes, since fragments, twins and clocks are judged earlier |
| **Merge their groups for one verdict, and undo it** | It pairs the same window again for each segment. But it reads only what the verdict has asked for, and each segment gets its own near stage's names. |

## False matches

Take a packet A that is given the arrival of another, B. The two agree in the b bits that are compared. B's sender then has those bits too, and fits B's arrival at least as well, so there is no one best fit.
A false pair therefore needs B to be an orphan, with no sender. If A has an arrival of its own, that too fits at least as well, so A must be lost. The chance for each packet is L × O / 2^b,
for a share L lost and O orphans in the window whose flows could pass for A's. O is counted before thinning, which keeps digests with the same leading zeros.

| Pair | b | L = 1%, healthy tap, one stray in 100 windows | L = 1%, O = 1,000 |
|---|---|---|---|
| NAT | 46 | 1.4 × 10^-18 | 1.4 × 10^-13 |
| Renumbered | 32 | 2.3 × 10^-14 | 2.3 × 10^-9, but for the guard |

The guard refuses pairs by the core at an end where a missing packet is followed by an orphan, in the even sample. A false pair uses up one of each, so it escapes only if it takes the last of either.
So that bound was conditional. With about one orphan in each window, at the same end as 1% loss, a renumbered packet's chance can reach 2 × 10^-12. So could a NAT's, beyond 7,000 orphans.

**A NAT's bound now has no condition.** Pairs compare the digests' last bits too, less the flows' marks, which gives back what thinning and busy flows took.
And lone pairs are refused where the window's own losses and orphans are too many. The bounds are derived, and too small to measure.

**A renumbered packet's still had one.** Take a window with one segment that left and one that came, of one flow. It is a renumbered packet, or else a loss and an orphan whose cores agree, 1 time in 2^32.
The reports are the same, so a rule must pair both or neither, and neither gives up every thin flow. Only more bits can help. None of these was built:

| Option | Why not |
|---|---|
| A core of 40 bits, which gives 9.1 × 10^-13 before thinning | A byte more for every record, also in networks with no such firewall |
| Take those 8 bits from the 14 that hash TCP's numbers | IPv6 ACKs of one tick would pass for each other 1 time in 64, on every network |
| Make those 14 bits a sum of the numbers, so that one flow's pairs all differ alike | It costs no byte, but a flow's only sample gains nothing |

### Ending that condition

No one change was enough, so three were made:

| Change | What it gives | What it costs |
|---|---|---|
| A digest's last 18 bits no longer hash TCP's numbers | Every bit that a record carries beyond 46 survives, so thinning takes nothing | Packets with one core differ in 14 bits, not up to 32. A fast IPv6 flow's ACKs will need checks sooner. That was not measured. |
| A direction with few records gets one or two more bytes for each | A lone packet has 48 bits | `records_bench`: 9.34 to 9.51 bytes sent for a record, and 18.03 to 18.20 stored |
| A verdict ranks every chance by how well its delay fits, and takes only what its records pay for | The bound, whatever is lost or missed | Some slow packets are unknown |

Counting chances without ranking them was argued. It would refuse every pair on a lane with one server and 0.4% loss.
No format changed. The old guard stays, for bare segments whose core has 16 bits.

These are the 103 mixes from 71000000 to 71000299 that renumber, each at its own rate and under `auto`. Each line adds to the one before.

| | Runs with a wrong row | Runs short of a goal | Owed packets decided | All packets decided | Loss found, mean of runs |
|---|---|---|---|---|---|
| Before | 7 | 23 | 99.9786% | 97.692% | 86.27% |
| The three changes | 6 | 28 | 99.9763% | 97.646% | 86.25% |
| Pairs within one flow are also ranked apart | 6 | 27 | 99.9772% | 97.655% | 86.25% |
| A small probe with budget to spare widens all its records | 6 | 23 | 99.9781% | 97.660% | 86.26% |

All four found 99.954% of the 526,167 losses that were owed. The one run that we read of those that fell short had packets that took 2.3 s, whose delay fits no better than any loss.

## What failed

| First try | What showed it | Now |
|---|---|---|
| A flow seen at both stages under one name was never paired by one packet, and one shared payload barred a flow | Flows that failed over into a NAT: 863 of 3,203 packets undecided in mix 71000142 | Shared payloads are weighed against pairs |
| Strangers kept their far names | A leaking tap went unnoticed, and twins read as copies (71000143) | The ledger files them under the near name |
| Every stranger of such a flow then blamed the tap | Twins on both sides of a failover (72000034, 72000072), and flows that automatic rates thinned at one end only: 2,848 untrue reasons in one run | Neither is a stranger |
| A leg lost a packet if its flow got across | With the source blind, nothing was paired: false loss in seed 3 of `simulate --mode routes` | A rewritten flow's step is lost only if `wan` says so |
| Segment sizes were read in the order of digests | Renumbered packets of one microsecond swapped sizes, and read as `offload` | Such ties are skipped |

The mixes are from `scenarios/mix.py --nats 1`, with `--routes 0.3` from 71000000, and `--routes 0.1 --detours 0.1` from 72000000.

## Real traffic

A cluster of three collectors measured two sites in network namespaces, at 1 in 1. Linux translated one host 1:1 and the rest to random ports, for TCP, pings and 211 UDP flows. nftables dropped 2% on a link of 20 ms.
This is one run of 19 s. No real firewall that renumbers was tried.

| | Sent | Lost | Unknown | Timed |
|---|---|---|---|---|
| nftables | | 464 | | |
| `egress`, across the NAT | 31,897 | 0 | 0 | 31,897 |
| `wan`, and `end_to_end` | 31,897 | 464 | 0 | 31,433 |

## Cost

With no NAT, `bench/counts/check.py` counted 0.2% and 0.0% more collector instructions than were recorded, and the same bytes.

These are CPU seconds of `sojourn scenarios`, emulator and checker included, for the case `nat` at 1 in 1 with every site translating. The runs alternated, on a busy machine.

| Unknown, as before | Paired | The same traffic with no NAT |
|---|---|---|
| 1.66, 1.89, 1.82 | 1.84, 1.70, 1.72 | 0.76, 0.87, 0.69 |

That flattered it. A cluster judges each open second again at every slot, and real flows share payloads. With 50,000 translated records a second on one lane, it fell ever further behind, where it had kept up.
A profile gave four changes, which were not timed apart:

- Datagrams are grouped by all 46 bits. Comparing those with one core, each with each, took 36% of the time.
- A busy lane's provisional verdict pairs only its own second, and so does any verdict on a busy way back.
- Reading far back pairs only the senders of the window's strangers.
- The lists keep their memory. Page faults took 23%.

These are single runs of 60 s, on a machine with four times as much work as cores:

| | Collectors' CPU seconds | Finality's lag at the end |
|---|---|---|
| No NAT | 7 | 2 s |
| Unknown, as before | 13, and 21 in another run | 3 s |
| Paired, at first | 55 | 50 s |
| With all changes but that to the way back | 33 | 8 s |
| With all | 33 | 2 s |

### Pairs in the order of their records

We guessed that windows were paired too often. A trace showed only two pairings a second, of about 313,000 groups each, which took 60% of the time.
Kin were sorted by a hash, so checking, merging and undoing each pair missed the cache. They now keep the order of their records. The rows of 68 mixes with such a device are the same, byte for byte.

These are the collectors' CPU seconds on that lane, in alternate runs of 30 s on a busy machine. Each collector's share is rounded down to a second.

| Sorted by a hash | In the order of records | No NAT |
|---|---|---|
| 17, 15, 18 | 6, 9, 12 | 4, in one run |

The largest cost left is that no translated group is regular, so every search for irregular ones reads them all. That is about a quarter of the time.

## The counted work after wider digests

5905ffd3 by itself took the `busy` load's probe bytes from 1,019,942 to 1,102,552, or 8% more.

5b8b298f renewed the record, and its message wrongly lays the rise of "parts loaded", from 712 to 854, to that commit too. Bisection gives 1b184a98, which caps a query's input.
Across that commit the bytes read are the same, and the instructions in those calls go from 1,168,952 to 1,167,496. So it adds no work.
Probably callgrind attributes the calls differently in the recompiled loop. That was not traced.
