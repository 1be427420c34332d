# A last guard against false loss

**Problem.** A missing packet is lost unless a rule excuses it, and each rule has a bar. A model's trace of the 22 known mixes with false loss found that in 19, a sign of the arrival lay just below some bar.

**Chosen.** `match/fate/loss/last_guard.h` runs after the other rules, and only turns lost into `inconclusive`. [Matching](../docs/matching.md#signs-too-slight-to-be-cover) has its figures. The checker was not changed for it. It heeds:

- A stranger on the way back, in a flow that the far tap goes on seeing, unless the loss is over four times its share.
- A new outside tunnel of under six frames.
- A tunnel between the sites' own addresses, as it comes or goes.
- A trace that may be somebody else's, in a second with other rewritten packets. That rule is in `rewritten.cpp`.

That ends the false loss of 11 of the 21 known mixes. Three of those still hide some loss, and 221002724 gives an untrue reason.

**Gain and cost.** Each line is one run of `scenarios/mix.py --detours 1`, before and after the guard and this release's other fixes for taps. The rules were tuned on the first two, and not on the third. All are from before a model tester's finds narrowed them.

| Mixes | With false loss | With an untrue reason | Paths short of their goals | Owed loss found |
|---|---|---|---|---|
| 400 from 451000000 | 7 to 5 | 7 to 8 | 150 to 162 | 96.31% to 96.29% |
| 600 from 452000000 | 7 to 5 | 17 to 17 | 301 to 314 | 97.89% to 97.82% |
| 600 from 453000000 | 7 to 1 | 12 to 13 | 276 to 292 | 97.97% to 98.06% |

At 1 in 1, idle VPN peers' odd frames hide some loss of short flows: 25 of 80 beside 20 frames (miller-2 with `--all`).

**Tried.** Each figure is one run. The known mixes are the 21 with `false-loss` in their names. The fresh ones are `scenarios/mix.py m 300 --first 451000000 --detours 1`.

| Guard | Known mixes with false loss | Fresh ones | Fresh ones with an untrue reason | Owed loss found in the fresh ones |
|---|---|---|---|---|
| None | 21 | 4 | 7 | 95.5% |
| Any frame of the lane's own tunnel excuses all, and each of another new one excuses one | 7 | 0 | 15 | 93.3% |
| Any trace; four packets for a frame of the lane's own new tunnel; other tunnels only under six frames | 12 | 1 | 7 | 95.5% |

| Rule | Why it is out |
|---|---|
| Any frame of the lane's own tunnel excuses all | Of an outage of 800 packets beside a tunnel that went on, it found none, where 638 were. With one packet for each frame it found 538. |
| The same, counted, and only if the tunnel is new | A steady tunnel seems new after an outage. Mixes 211, 240 and 308 fell short, and 308 found 80% of its loss. |
| New outside tunnels of any size | A third site's tunnel gave five mended mixes an untrue reason. In 400 fresh ones, untrue reasons rose from 8 to 22, and false loss fell only from 5 to 4. The checker would first have to allow for that doubt. |
| The same, only in a second that already has cover | In 600 fresh mixes the owed loss found fell from 97.9% to 96.2%, nearly all by this rule, and no mix needed it. |
| A lone frame excuses a packet of any flow | Keepalives hid real losses in mix 176. It would mend 221000561 and 214003412. |
| A packet with a trace is never lost | Local datagrams with the same data hid real loss in three tests. It would mend 214000288 and 214001210. |
| The lane's own tunnel is new if it was idle for 2 s with any match | A capture that began just before an outage made a steady one seem new, and mix 308 fell short. The matches must now span half a second. |

So B13 to B17 were narrower, with ten mixes left.

## A second pass

We printed each false verdict's matches, missing packets and frames, slot by slot. Seven of the ten have no false loss now.

| Mixes | The sign | Rule |
|---|---|---|
| 214001706, 214003869 | The lane's own tunnel brought frames in an outage | They excuse all that was due, unless they are mere keepalives (mason-1) |
| 221000981, 221002574, 214003412 | More packets went missing just as a tunnel appeared. In the first two it also carried far more than the lane, so it passed for another's. | It excuses the flows that do not cross beside it, while its start is in the window |
| 221002952 | A steady tunnel had just as many spare frames as some flows lacked | Those flows are excused |
| 214003549 | Strangers, until the way back went behind a public NAT | [B16](bugs/fixed/B16.md) |

| Tried, and not kept | Why |
|---|---|
| Any new tunnel for which the lane lacks a packet for each frame excuses all | In 600 mixes with a detour it mended one and gave four an untrue reason. On a lossy lane any thin tunnel fits. |
| A tunnel is slight up to 12 frames | It gave mix 213003774 an untrue reason |
| A tunnel's later fragments are not counted | It mended three fresh mixes. But 120000003 then had a lone frame and false loss, and in 201000115 a third site's tunnel fitted. |
| Packets that are not yet overdue always count towards a rise | Slow packets passed for one, in 213002678 |
| The new tunnel must bring a quarter of what is missing, not a sixteenth | 552001003 had false loss again |

## A third pass

3,000 more mixes, from 553000000, had 8 with false loss. With those, `tests/known/mixes` held 16. We printed each false verdict's slots again. Nine have no false loss now.

| Mixes | The sign | Rule |
|---|---|---|
| 552000279, 553002931, 214001137 | A thin outside tunnel went one for one with the flows that never cross | It excuses them, if over 14 s it kept time with them beyond chance |
| 551000443, 552001406 | A tunnel was there as the capture began, when no probe calls one new | Each counts as new then. Two carriers' copies of a packet take one frame's place, and not two. |
| 553000998, 553001964 | The far tap counted ESP that sampling passed over | The guard weighs that count, and an earlier outage does not count against it |
| 553001321 | Of two carriers' copies, the one in doubt arrived and the sure one did not | Either may be the copy |
| 221001961 | A doubling tap mingled a torn datagram's pieces with its twin's, so it seemed to have entered whole | It is `identical_packets` |

**Cost.** In 556 thin mixes with a detour, from 661000000, false loss fell from 2 to none, though those two were tuned on. Untrue reasons stayed at 13. One mix had two more short paths, and the mean owed loss found went from 98.42% to 98.41%.

| Tried, and not kept | Why |
|---|---|
| The first rule, on a lane where nothing crosses | After 14 s any VPN user fits, and one hid 2,600 of an outage's 6,000 losses |
| The same, if in the 14 s each frame merely had a missing packet | On a lossy lane any VPN user fits. The mixes hid that, since their VPN begins before their 8 s of traffic, and CI found it under automatic rates. In 32 runs of 40 s beside a steady VPN, 1.3% of the loss was hidden, and 0.12% if only flows that stay away count. Now none is. It mended 553002320. |
| The same, asking the 14 s for flows that never crossed in them | Flows that crossed before a failover left the tunnel's frames unexplained, in 661000891 |
| Leaving out the flows that are `address_moved` | A moved subnet is often only `inconclusive`. Now a flow is left out if it has over twice the tunnel's frames. |

**What is left** is in `tests/known/mixes`.

| Mix | Trace | Sign of doubt |
|---|---|---|
| 551001982 | Fragments and two carriers give a new tunnel over four frames for a packet, and the flow had crossed before | The frames |
| 553002320 | A thin, steady tunnel takes short flows on a lane that loses a tenth | Its frames, which fit no better than a VPN user's |
| 553001237 | One frame and two missing packets. The guard excused the other, so the path's count is right and a flow's is not. | That frame |
| 553001088 | The delay fell by 200 ms, between twins that left 198 ms apart. The one arrival fits either, so a true loss is put in the wrong second. | Other twins' arrivals |
| 430000048 | The delay rose by exactly one beat of a heartbeat, which leaves a hole like a loss | Other flows' delays, and an arrival too many before it |
| 214003472 | A free clock steps by 1.5 s inside an outage, and the lane then goes behind a public NAT. Only some of its packets' traces are found. | Those traces |
| 553002660 | A hand-off leaks while the WAN is down | None (`test_cover_limits.py`) |

### 1,880 more thin mixes with a detour

From 663000000, 56 had a wrong row and 10 false loss. In two, a busy flow of a moved subnet made a tunnel seem too thin. The second weighing in `cover.cpp` now leaves out a flow that has over twice the tunnel's frames.
That mended both. Only its packets outside outages count: with the rest, a flow that was in the tunnel was left out, and the tunnel's frames hid others' loss. The other eight are in `tests/known/mixes`, and each holds a sign.

| Mixes | Trace | Why it stays |
|---|---|---|
| 663000400, 663001565 | A new tunnel brings a frame or two, and the guard gives them to other missing packets | Excusing every candidate would let each keepalive hide several losses |
| 663001003, 663001302 | A tunnel that is 600 ms slower carries packets past the end of an outage | It would hide the last second of every outage beside a tunnel |
| 663001821, 663002642 | A steady outside tunnel, beside a moved subnet's busy flows | Leaving those flows out would let any VPN user hide a dead subnet's thin flows |
| 663002592 | A steady outside tunnel has half of a thin lane, at 1 in 16 behind a public NAT | Two samples cannot show whose tunnel it is |
| 663001690 | A datagram comes by two carriers while one hand-off is blind, and one copy is torn in `ingress` | No fix was tried |

### 3,000 mixes that nobody tuned to

`scenarios/mix.py m 3000 --first 664000000 --detours 0.3`, in one run of df119730. 32 had a wrong row: 3 false loss, and 26 an untrue reason. All 32 are wrong at b2c32a82 too, which was not run on the rest.
99.57% of the owed losses were found, and 564 of 62,616 paths fell short. Of the 634 mixes with no rewriting, tap fault or cut frames, 7 have a path that hides over 1% of its losses.

Each of the three holds a sign, and is in `tests/known/mixes`.

| Mix | Trace |
|---|---|
| 664000046, 664002917 | A new tunnel brings one frame just before or after an outage, and its packet counts as part of the outage |
| 664001137 | As the capture begins, the whole lane is in a tunnel that is 600 ms slower, for 0.6 s. A public NAT and an outage follow. It has 295 false rows, where it had 457. The rule that overrules the frames was not found. |

Its rules for the lane's own tunnel have since given way to [a count of frames](unlisted-tunnels.md).
