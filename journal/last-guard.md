# A last guard against false loss

The guard is not in the product. It is in [last-guard.patch](last-guard.patch), with a fix for [cases-8](bugs/cases-8.md), and has had neither a tester nor a full run of CI.

**Problem.** A missing packet is lost unless a rule excuses it, and each rule has a bar. A model's trace of the 22 known mixes with false loss found that in 19, a sign of the arrival lay just below some bar.

**Chosen.** `match/fate/loss/last_guard.h` runs after the other rules, and only turns lost into `inconclusive`. It has the two rules that hid no loss which a test or a fixed mix demands:

- A stranger on the way back, in a flow that the far tap goes on seeing, unless the loss is over four times its share.
- A new outside tunnel of under six frames excuses a packet for each, unless that packet's flow crosses both before and after.

They end the false loss of five mixes: 213001976, 221000899, 221000986, 221002724 and 221002766. The last three still hide some loss or give an untrue reason, so they stay in `tests/known`.

**Tried.** Each figure is one run. The known mixes are the 21 with `false-loss` in their names. The fresh ones are `scenarios/mix.py m 300 --first 451000000 --detours 1`.

| Guard | Known mixes with false loss | Fresh ones | Fresh ones with an untrue reason | Owed loss found in the fresh ones |
|---|---|---|---|---|
| None | 21 | 4 | 7 | 95.5% |
| Any frame of the lane's own tunnel excuses all, and each of another new one excuses one | 7 | 0 | 15 | 93.3% |
| Any trace; four packets for a frame of the lane's own new tunnel; other tunnels only under six frames | 12 | 1 | 7 | 95.5% |

The chosen guard was not run on the fresh mixes.

| Rule | Why it is out |
|---|---|
| Any frame of the lane's own tunnel excuses all | Of an outage of 800 packets beside a tunnel that went on, it found none, where 638 were. With one packet for each frame it found 538. |
| The same, counted, and only if the tunnel is new | A steady tunnel seems new after an outage. Mixes 211, 240 and 308 fell short, and 308 found 80% of its loss. |
| New outside tunnels of any size | A third site's tunnel gave five mended mixes an untrue reason. The checker would first have to allow for that doubt. |
| A lone frame excuses a packet of any flow | Keepalives hid real losses in mix 176. It would mend 221000561 and 214003412. |
| A packet with a trace is never lost | Local datagrams with the same data hid real loss in three tests. It would mend 214000288 and 214001210. |

So B13 to B17 stay open. The wider rules do end most of that false loss, and what they need is a decision on how much hidden loss the checks accept.
