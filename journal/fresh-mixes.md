# Fresh mixes after the speed work

A model that wrote none of the faster matcher ran 880 mixes that no rule was tuned to, once each. None became wrong, but 35 were wrong before and still are.
Each line gives the runs with a wrong row at 0835622b, and then after that work.

- `mix.py m 400 --first 201000000 --detours 1`: 16 and 16. Ten are untrue reasons. False loss: 201000019, 117, 359, 381. Delay outside its bound: 190. Wrong only under `--strict-seconds`: 292. None was examined for being a limit.
- `mix.py m 200 --first 202000000 --routes 1`: 8 and 6. Missed loss: 202000097. Short counts: 043, 122.
- 200 with watches (`--first 203000000 --routes 0.5 --nats 0.2 --detours 0.2`, then 1 in 16 and watched_share 0.05, 0.3, 0.9 in turn): 12 and 11.
- 80 under `auto` (`--first 204000000 --routes 0.5`, half watched): 2 and 2; short paths 18 and 23 of 1,818.

## Fixed

Each mix is in `tests/system/mended_mixes`, and is wrong without its fix.

| Mix | Cause | Fix, and its cost in that mix |
|---|---|---|
| 201000381, 81 false losses | A flow moved behind a public NAT as the window began. Arrivals from just before, with their later twins' departures, passed for delivered packets that have traces too. So the flow's traces were ignored as somebody else's. | A packet is no control if it arrived before it left. Loss found falls from 92.44% to 91.13%. |
| 203000191, missed loss | Copies that a hub may have swapped were all delivered if as many arrived as left, even after the loss wait. | Each must be in time, or all are unknown. Decided falls from 97.94% to 97.89%. They are paired in order, so a late copy may still pass for a later twin's. |
| 203000050, missed loss | Twins at a hub that dropped everything counted as one delivered in transit, since one with those bytes arrived. | Where a repeat may be lost, the hub must be seen to pass one on. Decided is unchanged. |

The delay outside its bound in 201000190 was [fixed later](untrue-reasons.md#a-second-pass).

Forty more mixes (`mix.py m 40 --first 205000000 --routes 1 --detours 0.5`) score the same before and after the three fixes.
Two are wrong, and were not traced: short counts in 205000020, [since fixed](legs.md#a-fourth-pass) with the other mixes of hubs, and untrue reasons in 205000035.

## Mixes with detours

75c27b8c fixed 201000117 and 359, where a match gave an alibi though the tunnel then had the whole lane, and three mixes in which a third site's tunnel passed for the lane's own.
201000019 and 203000158 each brought one frame, which is the first limit in `docs/limits.md`. Its test has no case with a watch.

Of 1,200 further mixes (`--detours 1`; 700 from 211000000 and 500 from 212000000), 46 had a wrong row before that commit and 35 after. Besides untrue reasons, they were these. [A second pass](untrue-reasons.md#a-second-pass) traces all but the false loss, which has [its own entry](tunnel-edges.md).

- False loss: 211000050, 148, 181, 593, 660 and 669; 212000135, 315, 360, 416 and 471.
- Double counts: 211000578, and 212000339, which has false loss too.
- A delay outside its bound: 212000083.

In `simulate --mode routes`, seeds 7007 and 7025 have a final transit row that omits one loss. Seed 7019 newly leaves one packet undecided.

## A last fresh run

`mix.py m 3000 --first 221000000 --detours 0.3` ran once on each build, with `--strict-seconds`, after the code was frozen. Each build used its own checker.
The later one also accepts a stopped probe as the reason for a tap that never recovers.

| | 949eaedc | 987c8e6a |
|---|---|---|
| Mixes with a wrong row | 47 | 42 |
| Wrong rows | 9,140 | 9,105 |
| Mixes with false loss, and such rows | 14 and 302 | 11 and 273 |
| Mixes with missed loss | 2 | 1 |
| Mixes with an untrue reason | 34 | 33 |
| Mixes with a path short of its goals | 204 | 204 |
| Refused mixes | 2 | 4 |
| Owed losses found, of 2.02 million | 99.087% | 99.090% |
| Owed packets decided | 99.970% | 99.970% |

No mix became wrong. But 221001180 and 221002462 had right rows, and are now refused, so the last two lines leave them out. Both have a site with no clock source, all of whose traffic is in tunnels.
The likely cause is eaf61ded, which no longer places a capture by data that two sites both get from elsewhere. It was not bisected.

These are wrong on both builds. They are not traced, and some may be limits. All but 221002028 are in `tests/known/mixes`:

- False loss: 221000270, 561, 899, 981 and 986; 221001961; 221002574, 724, 766 and 952.
- 221002028 has 5,755 of the wrong rows. Most are missing or extra, and it has false and missed loss, double counts and delays outside their bounds. All lie within their stated `time_error_ms`, so it fails only with `--strict-seconds`.
- Short counts and false duplicates: 221002361.
