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

So B13 to B17 are narrower, but stay open, with ten mixes in `tests/known`. In 214001706 and 214003869 the frames come at the end of an outage, which the guard spares. The wider rules do end most of that false loss, and what they need is a decision on how much hidden loss the checks accept.
