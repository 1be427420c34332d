# The wrong mixes of a fresh sweep

## The problem

`scenarios/mix.py m 3000 --first 990000000 --detours 0.3` had 17 wrong mixes and 2 refused, and earlier sweeps had left nine with an untrue reason. None had been traced.
A trial build printed the line that gave each packet up. That sorted the 22 untrue reasons into seven causes in one run, and showed that 923000198 was right already.

## Wrong figures

Each mix ran on 12 seeds. Before, 24 of the 48 runs had a wrong row, and now none has.

| Mix | Wrong rows before | Cause | Fix |
|---|---|---|---|
| 990000631 | 118 false losses | A tap came back from a silence leaking, for half a second. Scouts dropped up to six strangers after any blindness, as slow packets, so its other lane heard nothing. | Such strangers now give the weaker notice, `seems_to_miss`, unless they came between sites within 400 ms of the blindness. |
| 990002270 | 34 delays, 804 reasons | Only packets that were 2 s late followed a blind spell. They came for 1.5 s, and `analyze` allowed stragglers 1 s, so it saw a step and moved them inside the loss wait. | A tail may last as long as its last packet is late, if it has under a twentieth of the usual traffic and no unexplained hole could hold a step. |
| 990000018 | 554 counts | Twins left an edge with a loose axis, and one passed a silent hand-off. The axis's error made the edge's two frames seem side by side. The silent carrier had no known delays, which bore out any delay. | One probe's frames beyond its habit are twins. Unknown delays bear out nothing. |
| 990000118 | 8 counts and rows | A step lay within reported drops. Such a hole is no *sign* of a step, and so was forgotten as a *place* for one. Frames back to the last shared packet were dropped. | A step forward is put in the only hole that can hold it. |

Three first tries failed:

- We deleted the scouts' guess outright. Then 2 of 300 `routes` seeds doubted a healthy tap, for packets that had left as its probe restarted and were slower than most.
- We let no axis error at all part one probe's frames. But a step between a packet and its tap's copy does, and an older mix then had false loss.
- We took any tail for stragglers that was no longer than their lateness. A real step of 10 s within reported drops would then have made 10 s of false loss, so the tail must also be thin.

## Untrue reasons

| Cause | Mixes | What was wrong |
|---|---|---|
| Bits that browsing set passed for answers to a cut-off subnet | 931000071, 931000171 | The product. Probes name the ends with the smallest hashes, so the rest fill only the upper bits. Luck was reckoned over all bits, and came out 2.3 times too low. |
| A lost twin seemed to cross during an outage | 931000071 | The product. A slot's sightings are in order of probe, and the first was taken for the earliest. |
| A declared VPN user's frames passed for a subnet's answers | 932001196, 990002520 | The product. That sign now heeds `outside_tunnels`. |
| Cover took a declared VPN user for the lane's tunnel | 931000140, and nine of the sweep | Both. See below. |
| A site sends strangers, so its own taps are doubted | 920000204, 922000353, 990000814, 990001210 | The checker. It allowed that only of the destination's far taps, even in `egress`. |
| A packet went unseen just before its subnet moved | 920000209 | The checker. It allowed `address_moved` for a lost one, and not for one that a leaky tap missed. |
| A lost ping to a subnet that nothing had reached; an ended tunnel's slow frames, under sampling | 922000568; 990002537 | The checker. A router before the tap, or a tunnel that begins between the stages, gives the same reports. The losses stay owed. |

### Cover at a declared site

The [older rules](cover.md) still weigh outside tunnels at a site that calls them unrelated, in case that is wrong. They are tests of chance, so 9 of the sweep's 3,000 mixes had from 1 to 12 of a second's packets unknown. There were three options:

| Option | Why not, or why |
|---|---|
| Believe the declaration | One wrong line would then give false loss for a whole tunnel, where 0.8.0 gave none. |
| Let the checker accept `inconclusive` beside any VPN user | Most mixes have one, so it would have hidden the three faults of the product above. |
| **Name the doubt: `unlisted_tunnel`** | It is what the rule suspects, and the operator can act on it. The checker accepts it where a frame came in time, stays strict about `inconclusive`, and still owes the loss. |

No more loss is found by this. Six of the ten mixes still have a path that is short of its goals.

## The refused mixes

In 990000513 and 990000556 every packet is in an outside tunnel, and a capture's clock has no source and is seconds or hours off. Nothing places it, so `analyze` refuses it and says what to declare. That is [as documented](../docs/analyze.md#clocks-that-disagree).

## Seed 880000569

We expected an impure verdict. It was a false notice. One probe's input ended in the second in which the other's began, so they had flows in common and no packet, which is the sign of clocks that are far apart.
The review then doubted both for a day, and `not_capturing` became `inconclusive`. Reviews are saved input, but the simulation's reference has none, so it saw a difference. An arrival now counts only if a near probe was capturing when it would have left.

## Routes

Seed 975000114 was right already. Of 300 fresh seeds, `simulate --mode routes --seeds 976100000..976100299`, five failed:

| Seeds | Fault | Now |
|---|---|---|
| 976100049, 976100291 | Our own first try, above | Mended |
| 976100144 | `identical_packets` for a group's packet whose source was off, and whose sightings lay far apart | `inconclusive`, as for unicast |
| 976100248, 976100288 | No wrong row. A leg has 3 of 100, and 1 of 492, packets undecided. | As before |

More wrong rows came from `mix.py --routes 1 --detours 1`:

| Mix | Cause | Fix |
|---|---|---|
| 956001646 | A second carrier's copy came seconds late. By then the other circuit was idle and left out, so the stage seemed to be one probe, which would have marked a repeat. | Idle hand-offs count towards looking back. They are awaited only if an edge got the bytes and no other hand-off did. |
| 956000177 | A packet for a host that had moved to a hub was excused by a tunnel first, and so counted in the hub's transit | It is a repeat there |
| 956000039 | A hub passed a packet to the other carrier, and a twin from before the window had come by its own. That passed for a copy which a healthy tap had missed, in 3 of 6 seeds. | Neither arrival may precede the departure |
| 956000091, 956106624 | Hop samples named a standby to a third site beside the leaky tap | A row names no hand-off that its path cannot use |

The false duplicates of 956000017 were [mended at the hub](wrong-counts-at-hubs.md). Five more are not mended, and are in `tests/known/mixes`: two untrue reasons (956002015, 1071000247), and good clocks that are degraded (971000126, 1071000315, 1071000471). Those three were [traced later](good-clocks-degraded.md), and 1071000315 was mended.

## What it costs

On 400 fresh mixes (`--first 993000000 --detours 0.3`), 4 had an untrue reason before and none has now. Both runs found 99.994% of 235,072 owed losses, and had 58 short paths of 8,472.

## A second sweep

400 more (`--first 994000000 --detours 0.3`), after all but the last two fixes, had two wrong mixes. Both were wrong before too. In 994000363 healthy hand-offs are `tap_missed_packets`, beside a moved subnet, torn datagrams and a tunnel.

It had the same cause as 956301090. A second sender used a tunnel's addresses, so a sixth or a half of that flow were strangers. A run of seven strangers in place of matches passed for proof of a tap's blind spell, and among thousands of matches chance makes one.
A run now proves that only if the other strangers' share would give it less than once in a million windows. Leaving ESP out would also have mended both, but no leaky tap could then be named on a lane that is all ESP.

994000274 had a false loss. One hand-off saw its sibling's frames, and both dropped some. A packet that only the wrong one saw arrived by the sibling's carrier, where a twin's departure seemed to account for it.

| Try | Result |
|---|---|
| Doubt it if that carrier has more arrivals than departures | Another seed stayed wrong |
| Doubt it if that carrier's tap is blind anywhere in the window | Right on 8 seeds, but three older mixes lost up to 3.6 points of their owed loss |
| **Doubt it if that tap was blind just then, and has no frame beside this one** | Right on the 4 seeds that were run, with those two among them. The three mixes are as before. |
