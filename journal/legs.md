# Legs: `wan` says whether, and the journey says where

**Problem.** On a rig with north, Red, a hub, Blue and ops, nftables dropped 5,554 packets on Blue. The incident said "on Red + Blue", and Blue's report left out the path with 290 of the 301 lost samples.
Both of the hub's probes had seen every packet.

## Which judge decides a leg

| Option | Outcome |
|---|---|
| A column in each group for every stage of the route, and today's rules between neighbouring columns | Argued. A route is not one list: each packet may pass any of the listed sites, in any order, or none. The rules take a packet that skips a stage for a leaky tap, so a direct standby would blind the hub. A hub's sightings in the shared groups would also decide which packets are plain in `end_to_end`, which must not wait for the hub. |
| A join of four stages for each leg, made from the packets that took it | Argued. Only a join shows which leg a packet took, so each window would be joined twice. The rules also read counts of all packets, which cannot be divided by leg. |
| Judge `wan` once, and place each of its losses by the packet's sightings on the way | Built, in `src/match/legs`. |

So every rule against false loss holds for legs without knowing of them, and the steps' losses add up to that of `wan`. The sites on the way have a join of their own, and a lane with none has no such join.
Clocks and rows are worked out by the same code as for other segments, between one set of probes where steps begin and one where they end.

**The price.** Legs turn final no sooner than `wan`, and transits with them. While an end is blind, `wan` says nothing. A step between healthy taps then counts a loss only if the same flow is seen to get across it.
[Their cost](legs-cost.md) has its own entry.

## Coming or going

A tap at a hub sees a packet from north to ops, and cannot say which way it runs. Its two taps' clocks may be further apart than the router takes. So records on the way carry their hop limit, which gives the order.
A hub that bridges leaves it alone. Carriers and circuits decide then, and time after them.

| What went wrong | How it showed | Remedy |
|---|---|---|
| A packet seen once at a hub took the role that its probe usually has | With two carriers crossing at the hub, a loss inside it read as a missed arrival: 21 of 53 losses hidden at 1 in 16 | It has come and not gone, unless its own flow or a blind tap says otherwise |
| Identical packets were told apart by the gaps between them alone | A slow twin counted as a duplicate | `wan`'s pairing is checked against each burst, and stands as it is where no hub saw the packets |
| A datagram that entered torn was torn at the hub too | False loss on the first leg | A step loses it only if it has fewer fragments afterwards |
| A mirror's copy with a lower hop limit read as a second passage | Packets counted twice, and good clocks degraded | One visit lasts until another site's first sighting |
| The window closed before a slow packet's arrival | Thin paths lacked rows; on busy ones other packets kept it open | It reaches as far as that of `wan` |
| Copies over two carriers were traced as one journey | False loss on the first leg | Each is followed by itself, as below |
| A probe was taken to be routed or bridged for all flows | On the rig, whose hub bridges multicast, an outage of Blue gave 2,000 false losses inside the hub | An equal hop limit is a copy only at probes that are seen to overlap |
| A hub that receives a group was taken to forward it | Invented transits in 9 of 30 simulated seeds | If the group could go direct, it must be seen to leave the hub |
| A probe folded a run's comings and goings together | Twins counted on the wrong side of a hub that turns them round | It folds odd and even hop limits apart. Folding each limit apart would give every lap of a routing loop its own records. |
| A tap's copy stood for a twin that went direct | Double counts | Frames are not counted as packets at a tap that makes copies |
| A packet that was plain in `wan` had a twin in the legs' longer window | Missing rows | It is known by having no twin in the window of `wan` |
| A host moved to the hub | Invented transits, and legs of a path that it had left | `address_moved` ends the journey. A packet that neither the source nor the hub's near side saw is the hub's own. |
| A hub passed a group for other receivers | Extra steps | The journey is worked back from the arrival |
| A leg's ends had different circuits | On the rig: no delay, and nothing in the status | It skips a site only if one joins the two circuits |

## Copies over two carriers

A hub on both carriers may swap them. `wan` took that for taps that overlap and counted one packet, or put a loss under the wrong `from`.

| Option | Outcome |
|---|---|
| Tell the rule that no far probe is on the carrier | One mix went from 70 wrong rows to 1,829 |
| Let `wan` read the hub's records | Argued. A dead probe at the hub would then hold it up. |
| Take no change of carrier at a hub for overlap | Mends the count. But runs sprayed over both carriers went from 9 wrong rows to 205 in six runs. |
| The same, but divide only packets that left together and evenly. `wan` gives no delay, and no fate if one copy is missing. The legs follow each copy. | Built. Loss found on the legs of one mix rose from 149 of 777 to 769. The price is that `wan` calls that loss unknown. |

## What is still wrong

Mixes with a wrong row, of those with a hub or a standby (`mix.py --routes 1`, one seed each):

| Mixes | At 00fd169c | At 2af919e3 |
|---|---|---|
| 194 among 5000 to 5299, not tuned to | 33 | 11 |

Other changes lie between those commits too. The mixes that only fall short of their goals rose from 7 to 12, and none that passed now fails.
A lone sighting at a half-blind hub, with the source blind too, is a repeat in both `leg` and `transit`.

## A second pass

| What went wrong | Remedy |
|---|---|
| A host moved to the hub while `wan` gave another reason | The hub's own taps show it: one side only of the packets to it, and of its answers |
| Its flow had crossed earlier, so beside a blind source the hub seemed to lose it | Only a later crossing vouches for a step |
| A twin or a second copy left while the source was blind | An unusual delay to the hub, or two probes on one side of it, makes the step unknown |
| An earlier twin's sighting was taken for a wrong clock | The packets around it must run backwards too |
| Two records in one microsecond got one hop limit | Each has its own remark |
| Direct packets vouched for copies that a hub swapped: false loss in `wan` | They no longer do. The price: one more mix of 194 falls short, and mix 2020 hides 142 of 778 losses in `wan`, though only 8 on its legs. |
| A group's onward copy counted in `ingress` where the way in was missed | Its flow's other packets show which hop limit leaves |
| Two hubs sent a group over one carrier: 3 of 5 seeds had wrong rows | The hub from which the delay is steadier feeds the receiver: 0 of 30, with less unicast |

At first a delay that was 10% steadier counted as clear. On groups of 10 packets a second that is chance, and it gave wrong rows in 5 of 100 simulated seeds. The margin now shrinks with the root of the packets' number.

| Mixes with a wrong row | At 83f5814b | After the first half | After all |
|---|---|---|---|
| 194 among 5000 to 5299 | 11 | 5 | 4 |
| 208 among 6000 to 6299 | 17 | 10, not yet tuned to | 3 |

Those seven have only an untrue reason. Both sets were tuned to in the end, and the second showed new faults at once, so a third is likely to.

## A third pass

| What went wrong | Remedy |
|---|---|
| A group moved to a hub while its receiver was blind, and the hub's own copies read as lost in transit: 12 of 12 runs made for it | The packets just before and after say which way it went: 0 of 12. Knowing only that some packet in the window went direct had also hidden plain losses. |
| With no sender, a group's copy for a distant receiver read as a twin: 9 of 80 runs | The slowest branch sets how far apart twins are: 0 of 80 |
| Taps that see each other's frames made a going look like a coming, and a healthy tap took the blame for a hub that turns round | Any tap that saw it may fit the carrier, and a probe may be its own other side |
| Twins that came by two carriers and died in the hub read as one bridged packet | Each has come, if a twin left by its carrier |
| Twins among swapped copies were counted under one carrier in `wan` | Where the lane has copies, each carrier counts its own, as unknown |
| A group moved to a hub just after that was blind, and the hub's own copies read as transits: 6 of 12 runs | The last way that was seen holds: 0 of 12 |
| A hub that turns a group round dropped a coming, and its own delay was taken from the going: 12 of 12 runs | A frame with a lower hop limit than its flow has no delay while its tap is blind |
| At 1 in 16, a moved host had no sampled answer | Its subnet's answers count |
| Twins within twice the path's delay were one burst, so a resent packet hid its loss from the legs: 24 of 2,578 on healthy taps, and 10 of 94 paths short | Each sighting goes to the departure whose usual time it keeps, if `wan` agrees: 0 hidden. Segments that waited for the next second fell from 201 to 46. |
| A NAT on the last leg was paired only with a departure | The hub's sighting is paired with the arrival. Of 10 simulated seeds that fell short by it, 2 still do. |

## A fourth pass

Each mix is in `tests/system/mended_mixes`.

| Mix | What went wrong | Remedy |
|---|---|---|
| 211000204 | A leaky tap at a hub gave false loss on the first leg. The steps read only sure notices in headers, and no reviews. | They heed what `wan` does |
| 202000122, 205000020 | A move took in the 400 ms before the last crossing, to allow for a slower carrier | Crossings are compared at the source's own probe, which needs no margin |
| 202000043 | An outage of the hub before a move passed for the move | While others' packets stop too, the first answer dates it. At first the packet that was answered counted as a transit. |
| 202000097, 211000102 | A twin of a blind source stood in for a lost packet | An odd arrival beside direct ones is unknown, as is a frame too many |
| 211000351 | Runs of a blind source were duplicates. Asking whether the tap doubles failed, since the runs make it seem to. | They are repeats |
| 211000269 | The last leg cut and tore a datagram that the source had not seen | The arrival's pieces are checked |
| 211000357 | A routed mirror's copy of a coming was a going: false loss on the next leg | Such taps are learnt from packets with copies on both sides |
| 211000000, 211000177 | Beside a blind spell, a packet that ended in the hub was taken to leave it | Its carrier, or its last hop, says that it came |
| 211000139 | A resident's answers that arrived twice had a leg | Twins are asked about residence too |
| 212000036 | A datagram that reached a resident torn was delivered | It is unknown |
| 212000313 | A twin that went direct stood in for one that the last leg lost | Beside direct packets, the hub must have had every twin |

| Mixes with a hub and a wrong row, one run each | Before | After |
|---|---|---|
| 182 among 400 from 211000000, tuned to | 13 | 5 |
| 169 among 400 from 212000000 | 11 | 8, and 6 with the last two remedies |

Eight of those eleven have only an untrue reason. The next section has the other three.

## One hand-off blind for longer than a window

Every rule that told a hub's two sides apart learnt from packets that both taps saw. The mixes' blind spells are short, so they missed this. A dead probe in the promise check did not.

| Option | Outcome |
|---|---|
| Remember each probe's role from before the spell | Argued. A verdict may read only its window, and a route can change meanwhile. |
| Have probes record the direction, by MAC address | Argued. It changes the formats, and a bridge shows none. |
| Read the side from the carriers by which the packet left and arrived | Built. `ingress` at such a hub then waits for the source's hand-offs. Where carriers tie, it has `repeats`. |

The runs below have four sites, a group, and one of a hub's hand-offs blind for 4 to 8 s of 10. A quarter turn packets round, and 15% have two hubs.

| Runs | With a wrong row, before and after | Owed losses found, both times |
|---|---|---|
| 200, not tuned to | 146, then 28 | 100% |
| 400 of `mix.py --routes 1` from 231000000 | 18, then 18 | 98.463% |

Of the 28, 27 have two hubs or turn packets round. Those that were traced among 100 earlier runs are of three kinds, each with a test:
a thin group that goes direct beside a hub on its carrier, a blind receiver beside a hub that feeds another, and `repeats` at a hub's way out, which the checker calls extra.
Three runs with two hubs put a unicast packet in a leg instead of a transit, and one run at 1 in 16 lacks a group's transit row. Those four are not traced.

| Case | What went wrong | Remedy |
|---|---|---|
| 212000388 | At taps that see each other's frames, a resident's packets looked bridged | One hop limit is one side, unless the host's own site is blind |
| 212000246 | Too few other packets showed an outage before a move | Over eight missing answers show it too |
| 211000306 | A blind far tap hid the copies that prove taps separate | Their absence there counts only if it can see |
| 7720238 | A slewing clock spread delays so wide that a missed twin's arrival was not odd | A stage in between is asked. The first guess, that twins are 200 ms apart, failed: these were 22 ms apart. |
| One hub, on the source's carrier | Steadiness was compared only between two hubs, so a direct group was shown through the hub: 20 of 20 runs at 400 packets a second | The source is compared too: 0 of 20 |
| A group of one-packet flows | 17 of 24 losses in the hub were put on the first leg | A flow goes the way of its group |
| `routes` seeds 131000071, 127 and 191 | Before a group moved to a hub, a blind tap made the hub's own copies transits | The blind side must lead to the arrival, and a blind source needs an earlier transit |
| `routes` seeds 7007 and 7025 | The hub dropped a flow's first packet after the move | None. The last direct packet, lost, gives the same captures. A `repeat` in the transit was argued, and is an extra row in that second truth. |

## Copies over two carriers, through a hub

Each mix in the first table is in `tests/system/mended_mixes`.

| Mix | What went wrong | Remedy |
|---|---|---|
| 231000131 | A packet left by one carrier and its twin by both, so `wan` sought it only on its own. The legs read that ruling before `wan` doubts it: false loss on the last leg, in 12 of 12 seeds. | The hub's sightings lead to its arrival: 0 of 12 |
| The same | The arrival of a twin from before the window vouched for a lost copy in `wan` | Each copy needs an arrival after it left |
| 231000146 | Two taps' views of one frame made up the count for a twin that went direct: 6 of 12 seeds | They are one twin: 0 of 12 |
| 231000377 | Where copies are rare, a hub's crossings passed for overlapping taps, and two copies were one packet: 13 of 60 seeds | Taps that see most frames alone count their own: 3 of 60 |
| 231000355, 241001275 | A copy that the source missed was a duplicate, or stood in for the other, which was lost: 964 wrong rows in 12 seeds of the first | It is unknown while the tap leaks: 18 rows, in 3 seeds. Decided packets fell from 94.65% to 94.26%, and the loss found stayed at 55.46%. |
| 241000832, 241001314 | Both copies died in the hub, and the survey learnt from them that it bridges. That gave extra legs, and blamed healthy taps. | Sightings that fit a copy on each carrier teach no bridge |

The first check of arrivals took a group's sightings to be in order of time. It cost 0.07% of decided packets, and a shortcut on top of it hid losses in 148 rows. With the times sorted it costs 0.001%.

| Mixes of `mix.py --routes 1`, before and after | With a wrong row | Owed losses found | Owed packets decided |
|---|---|---|---|
| 400 from 231000000, tuned to | 17, 13 | 98.473%, the same | 99.865%, the same |
| The 107 with a hub and copies among 2,500 from 241000000, tuned to | 15, 5 | 93.96%, 94.52% | 99.353%, 99.377% |
| The 116 such from 242000000, not tuned to | 18, 12 | 95.98%, 96.37% | 99.683%, 99.699% |

No mix has more wrong rows than before. Twelve of the 17 that are left in the last two sets have false duplicates, and 242001871 has false loss. None is traced. Seven are in `tests/known/mixes`.

231000187 is traced and not mended. A hub turns packets round, and its mirror's late copy of a coming has the going's hop limit, so the next leg has a repeat too many.

## Circuits

Dropping the slices of a hand-off that the file says a path cannot use would make a misspelt circuit read as total loss. So a verdict does without such a probe only while it holds no slice of the lane from it.
In `wan` and legs, the same goes for the far end of a circuit whose near end is healthy and saw nothing. A verdict can then depend on whether such a slice had come, but only where traffic contradicts the file, or comes back by a circuit that the path does not leave by.
Doing so in every segment, and heeding slices beyond the window, made served rows differ from those of all input in 4 of 30 simulated seeds.

A standby's probe that was off still held up `ingress`, `end_to_end`, and every path that could arrive by it from a hub.

| Option | Outcome |
|---|---|
| Always wait for the circuit's near end, as `wan` does | Argued. A dead probe at a hub would then hold up other sites' `end_to_end`. |
| Leave out only a probe that has not reported | Argued. Its clock's error would count or not by which batch came first. |
| Either end's word shows a circuit idle, and leaves out both | Built. Whichever comes first gives the same verdict. A blind end waits for the other, and the other's slices count only from before the second. |
| Also finish `wan` without the near end, if the far end is idle and the edges' packets all left by other hand-offs | Argued, and refused. Copies sent into a dead circuit give those same reports (a test builds both). That outage is also what delays a site's reports, so the race in its backlog would lose the carrier's evidence for good. |

So the segments that count departures wait for a standby's near probe, or for `retire`.
A test now checks every segment: it waits exactly if that probe's reports can change its rows. A transit changes only through the rate at which a path's steps are compared.
Finishing each circuit's rows apart would free more. But the rows of one time, path and segment turn final together and none is added later, which readers rely on.

## 128 probes at a site

A set of probes was 32 bits, and a sighting had 5 for its probe. It now has 8, taken from the digest's tail, and a set has 256 bits. Tables by probe fill only as far as the highest one used.
Sharing one number among a site's idle probes was argued, and fails where flows are spread over all of them.

Two rules had read bits of the tail that the join did not need. One of 74 built-in cases showed it, with 32 untrue reasons. With that mended, all 74 and 60 mixes scored as at c1abcd0a.
