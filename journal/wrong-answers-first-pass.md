# The wrong answers that the first pass left

This is the list as it stood at dd45f33a. [Today's](wrong-answers-left.md) is shorter.

At 0.8.0 (d6d16959), 127 tests in 11 groups showed a wrong answer. This page says what became of each, and lists what is still wrong, worst first.
A model wrote it from each fix's notes and from the tree. **No test was run for it.** "Mended" means that the test has left the expected failures, and that its fix's author saw it pass.
Answers that are merely cautious or late are in [the known issues](../docs/known-issues.md).

## Still wrong

Tests are in `tests/known`.

### False loss

| Bug | When | Test |
|---|---|---|
| [B22](bugs/B22.md), left | A rare edit, where the two taps' counts do not compare | `test_b22_*`. Of its five cases, only overtaking has one. |
| [B135](bugs/fixed/B135.md), [B136](bugs/fixed/B136.md), left | One edited flow inside a busy service, on such a path | `test_b135_*`. No test of SYNs. |
| [B27](bugs/K34.md) | Small segments that a NIC merges with a true checksum, in a file or stream. The captures differ, so it is no case of two truths. | `test_b27_*` |
| [capture-3](bugs/fixed/capture-3.md), left | A fibre's dark spell that lies mostly in a stall: 2 of 40 seeds, from 19 | `test_capture_3_*` |
| [B19](bugs/B19.md), left | A leak that only a lesser lane shows, while that lane's site is away; or a way back that shows nothing | `test_b19_*`. No test of the second. |
| [B16](bugs/fixed/B16.md), left | In an outage, a caught tap is trusted again after 60 s, or when its lane's collector restarts. On a quiet lane, or if every flow has one packet, no probation begins. | Mix `b16-*`, and two `test_b16_*`. No test of the quiet lane. |
| Mix 971000194, left | A host [moves just before an outage](hosts-elsewhere.md#a-move-just-before-an-outage), and under four of its sampled packets are overtaken: 18 of 180 variants, from 27. The mix itself is mended. | Mix `moved-host-false-loss-*` |
| [chandler-7](bugs/fixed/chandler-7.md), left | A balancer moves all of a path while the hub is blind | No test |
| [gleaner-1](bugs/gleaner-1.md), left | A hub's NAT takes over just as the hub's own like stops | No test |

### Wrong counts, steps and rows

| Bug | When | Test |
|---|---|---|
| Mixes 971000023, 162; 204; 051, 176, 211 | A moved host's answers are in a leg; a short count; false duplicates | Mixes `moved-host-answers-*`, `hub-short-count-*`, `hub-false-duplicates-*` |
| [B38](bugs/B38.md) | Only a hub sees a path's packets. Its steps have no row. | `test_b38_*` |
| [public-6](bugs/fixed/public-6.md), left | Packets that leave in one microsecond under different DSCPs have no order. It needs a field in the batch. | `test_public_6_*` |
| A wrong `fed_by` | One that packets cannot contradict misplaces loss. One that they contradict is ignored, and nothing names it. | No test |
| [glazier-3](bugs/fixed/glazier-3.md), left | IPFIX counts two receivers' different parts of a step as the larger | No test |

The 971 mixes come from `scenarios/mix.py m 250 --first 971000000 --routes 1 --nats 0.2`. Of those, 14 had a wrong row at 0.8.0, and 11 are left. The default is `--routes 0`, so ordinary sweeps miss them.

### Bounds and seconds

| Bug | When | Test |
|---|---|---|
| [B49](bugs/B49.md), left | Seeds 2002169 and 2006744 of `score_random_lane`. Not traced. | No test |
| B54 | A stream with no source, whose writer is late, states 51 ms and can be 805 ms off. Not attempted. | No test expects better |
| [B141](bugs/B141.md), left | The third site is cut off, or the loss wait is under 2 s | No test |
| [sifter-6](bugs/fixed/sifter-6.md), [delays-8](bugs/fixed/delays-8.md), left | A notice against a source ends once its path is idle; a hub's other paths get none. Not attempted. | No test |
| Group mixes 880050, 880365 | A hub's tap misses frames unawares in a thin group. A delay is timed to the wrong frame, and `ingress` counts one too many. | Mixes `group-too-thin-*` |

### Reports and incidents

| Bug | When | Test |
|---|---|---|
| [B65](bugs/fixed/B65.md), left | On thin paths that always lose 2%, final incidents change: 17 differences among 1,027 | `test_b65_*` |
| [upkeep-6](bugs/fixed/upkeep-6.md), left | A collector that restarts forgets an undeclared group | No test |
| A tunnel's own loss | It is hidden by the carrier's smaller loss, if the tunnel's frames are sampled too thinly | No test |
| A partial failover | It is listed only once it is back | No test |
| [K50](bugs/fixed/K50.md), [auditor-3](bugs/fixed/auditor-3.md), [auditor-5](bugs/fixed/auditor-5.md), [fresh12-4](bugs/fixed/fresh12-4.md), [fresh15-3](bugs/fixed/fresh15-3.md), left | Incidents that are mistimed, joined, split or hidden. Nobody took them. Thin paths are now named as unjudged. | No test, but for auditor-5's published rate |
| [carter-8](bugs/fixed/carter-8.md), left | A digest that is over 750 ms late still makes a final total provisional | No test |
| [B61](bugs/B61.md) | A stream may have skipped rows. Seen once. | No test |

### Untrue reasons, and healthy probes that are named

| Where | What | Test |
|---|---|---|
| `simulate --seeds 880000569` | A served row's reason differs from the one that the saved batches give. Not attempted. | No test |
| Mix 977000656, with `--no-background --routes 0.3` | `not_capturing` at a hub's probes, in `end_to_end`. **New since 0.8.0.** | No test |
| [B59](bugs/fixed/B59.md), seed 2 | The rule of ordinals calls 1 real loss of 6,357 `inconclusive`. **New since 0.8.0.** | `test_b59_*` |
| A report beside a dead hand-off | The healthy carrier's line also says "no hand-off saw some packets" | No test |
| Group mix 850682 | `tap_silent` | No test |
| Mixes 920000204 and 209, with `--detours 0.7 --undeclared 0.5`; 922000353 and 568, with `--detours 1 --undeclared 0.7` | `address_moved` and others, as at 0.8.0 | No test |
| Mixes 923000198, 931000071, 931000140, 931000171 and 932001196 | `inconclusive`. Not traced. | No test |
| Five of the 971 mixes; one more of the 300 from 923000000 | Untrue reasons or a degraded clock; a wrong row whose kind was not recorded | No test |
| `routes` seed 975000114 | `over_budget` | No test |
| `routes`, 300 from 870000000 | Four failed before the later fixes: unicast twins, two short paths, and a served row that differs from the saved. No later run is recorded. | No test |
| The status | It can name healthy edges for a jump in delay, when the far site has lost its source. Not traced. | No test |
| [thatcher-9](bugs/thatcher-9.md), left | A live probe's status still says that sources contradict, "unless a hand-off of its site is off" | No test: the find's `--live` is gone |

### Perhaps mended, but not shown

| Bug | What is lacking | Test |
|---|---|---|
| [B108](bugs/B108.md), [B109](bugs/B109.md) | Their wrong rows were probably B35's, which is mended. No run has been repeated. | `test_a_load_beyond_*`, with `REHEARSE=1`. It also fails for lateness. |
| [carter-11](bugs/carter-11.md) | Three causes were found by reading, and mended. Two have a unit test. | `test_carter_11_*`, with `REHEARSE=1`. Not run. |
| Group mixes 850088 and 850527 | They were wrong at a receiving hub before that rule was mended, and no later run of them is recorded. 850356, of the same kind, is mended. | No test |
| Backbone seeds 60623 and 7311 | They are right through `scenarios`, and were not run live | No test of their own |
| Backbone seed 60622 | Its 2 false duplicates did not show through `scenarios`, even at 0.8.0 | No test |
| Backbone seed 60631 | Not run | No test |
| [trailing-copies](bugs/fixed/trailing-copies.md) | 300 fresh mixes have no wrong count. Its five old mixes were not kept. | No test |
| A tunnel on a standby's two-ended circuit | The emulator can make one, with `--routes` and `--detours`, and only the older rules guard it. No such mix was swept. | No test |

## The 127 tests

| Group | Tests | Mended | Restated | Open |
|---|---|---|---|---|
| 1. Tunnels | 14 | 14 | | |
| 2. Edited packets | 9 | 9 | | |
| 3. Taps that miss frames | 7 | 6 | 1 | |
| 4. Identical packets and copies | 14 | 12 | 1 | 1: public-6's DSCPs |
| 5. Bounds | 11 | 9 | 1 | 1: B109 |
| 6. Flows that sampling skips | 3 | | 3 | |
| 7. Reports, incidents, alerts and exports | 15 | 9 | 5 | 1: carter-11 |
| 8. A healthy tap or clock is accused | 4 | 1 | 3 | |
| 9. Steps at hubs | 19 | 15 | 4 | |
| 10. A hub's NAT or balancer | 4 | 4 | | |
| 11. Multicast | 27 | 26 | | 1: B108 |
| All | **127** | **105** | **18** | **4** |

A mended mix or seed has no wrong row by today's [checker](../docs/checker.md), which accepts the new reasons where the captures hold the doubt. Nine still fall short of the goals, and `test_no_path_falls_short_*` expects that.
The mended tests are in `tests/system`, its `mended_mixes`, the unit tests and `tests/finds`. A restated one now asks for something else, or passes only because the checker changed:

| Test | It demanded | It now accepts |
|---|---|---|
| B45 | 20 losses | 20 unknown, and the 20 losses with `mirror_from = []` |
| assayer-2 | Loss | 400 lost and the rest `repeats`. Its rows are as at 0.8.0: only the script changed. |
| Mix 664000642 | No short path | No wrong row. Two paths are short. |
| K62, B139, cases-7 | Samples, or the flow's loss | A count of `undrawn` packets, and a range that holds their loss |
| B64, delays-5 | The incident | That its path is named as unjudged. B64's test allows five misses of 143. |
| B65, both | That an incident never changes | That it is provisional until its hour is final, and then stays |
| outlets-2 | That counters hold another collector's history | That the path is judged by its rows. No test runs a real takeover with over 50 sites. |
| sifter-2 | No degraded step | Degraded steps, if the message names both causes |
| porter-8 | Delivery | `inconclusive`, at the far tap only |
| thatcher-9 | A delay | No delay, if the warning names the absent probe and no clock |
| `routes` seed 131000066 | Every promise | No wrong row. Five packets are undecided, so it is still in `test_seeds.py`. |
| Mixes 231000187, 242001871 and `hub-repeats-at-the-way-out-*` | No `repeats` beyond the truth | The checker accepts those `repeats` |

For sifter-2, porter-8 and thatcher-9, only who is named has changed. A second model [checked the restated tests and the checker](restated-tests.md), and tightened several. Nobody has checked its own changes.
It did not accept one as strict: the checker excuses a lost datagram with no control even where a trace or a later second decides it (`uncontrolled.cpp`). That is not tightened.

## The "no fix" claims that were not sound

| Claim | Now |
|---|---|
| B16's mix, B19, B20, B26, B141, assayer-5 | Mended. B16, B19 and B141 have the remainders above. |
| B23 | Mended for a receiver that never joined. A leave that no tap saw is two truths. |
| B24 | Mended for one fibre of several. A lone one-way tap that misses 20 ms is two truths. |
| B36, B138 | Ranges now. B36 rests on [the gates](unicast-gates.md), and its seeds 252 and 294 were not reported. |
| B42 | Mix 52005775 is mended. The cases with no notice are two truths. |
| B70 | Mended |
| glazier-4 | `verify` says "cannot be proved". Its script asks for exit 0, so it stays open. |
| Left of seed-88100113 | It had been closed already |
| **B27, B38, B54** | **Open** |

## The faults that were found at 0.8.0

| Fault | Now |
|---|---|
| Resends timed from their originals; mixes 911001030, 911001111, 912000311 | Mended |
| Four backbone runs | Two are right through `scenarios`, one did not show there, and one was not run |
| Seed 880000569 | **Open** |
| The twists `blind-tap` and `restart` | Mended: none of 150 fresh networks of each has a wrong row |
| A proxy's ACKs, a NAT on the capturing host or between bare captures, a ring's empty file, a slow leave | Mended. A slow leave whose queries no tap sees is two truths. |
| etcd's damage under writes, second addresses and proxy variable; an NTP server in `local` mode | Mended. A free server at stratum 3 or lower is still believed. |
| Frames merged inside a tunnel; a tunnel whose destination changes | Mended |
| stress-2, stress-6 | Mended |
| A failover listed backwards; a tunnel's outage cut short, or its loss hidden | Mended, with the two remainders above |
| A silent downlink that read as available | Mended in reports. Final rows keep their `available_seconds`. |
| A default route; `verify` on an open period; the console's seven faults; two classes defined twice | Mended |

Of the remainders that had no test, these are closed or have one: K20, rows-12, fresh4-7, fresh9-3, cases-8, rows-2, wires-11, porter-12, delays-9, fresh8-4, fresh12-2, fresh15-1, incidents-in-flux, hubs-8, gleaner-6, proofer-5 and proofer-10.
Those of rows-1 and proofer-9 have tests of two truths. The rest are above.

## Where unknown now hides too much

No row is false in these, but each misses the goal that unknown hides no plain loss, or is a large price.

| Case | Loss that is found | Test |
|---|---|---|
| Healthy taps, and [3,000 thin UDP services](bugs/thin-services.md) | 47% to 88%, where 0.8.0 found all | `test_thin_services.py` |
| The lane's own tunnel, which only the far stage sees | [No scattered loss](restated-tests.md#what-tunnels-cost), from 54%, and no outage of 2 s or less. No key restores it. | `tests/system` holds the cost |
| An undeclared VPN user | No scattered loss from 5 frames a second. All once it is declared. | The same |
| Named two-ended circuits, with no PIM | 97.8% to 98.5% on their own step, against a goal of 99% | The twist `no-pim` demands 95% |
| The twist `restart` | 50% on their own step, from 71%. Not traced. | No test |
| The backbone, which has no `fed_by` | 86% and 92%, from 98% and 97%. It meets 99.9% decided only since groups with several ways left that measure: 5 to 6% are undecided. | No test |

## Fresh sweeps

These two ran on 96b5f6b4, with seeds that nobody tuned to. Their wrong mixes are not traced, and have no test.

| Sweep | Wrong | Which | Owed loss found | Paths short |
|---|---|---|---|---|
| `scenarios/mix.py m 3000 --first 990000000 --detours 0.3` | 17, and 2 were refused | **False loss** in 990000631. A delay outside its bound in 990002270. Both are wrong at 0.8.0 too. Wrong counts in 990000018 and 118. Untrue reasons in 990000700, 814 and 904, 990001075, 093, 210, 214, 317 and 515, and 990002520, 537, 571 and 945. | 99.87% | 395 of 63,132 |
| `scenarios/group_mix.py g 800 --first 991000` | 3, with no false loss | Delays outside their bound in 991059, 991516 and 991652. The first also has a short count and missing rows. | 99.985% | 72 of 36,828 |

On other seeds, and by its own checker, 0.8.0 had 32 wrong of 3,000 and 206 of 800.

## Not yet run

The list is not empty, so the other closing sweeps have not been made: 2,000 random networks with their twists, 1,000 `routes` seeds and ten backbone runs.
Each fix's entry has its own, smaller sweep.
Of the finds that CI leaves out, 191 were run once after most fixes: 177 held, 9 failed that are listed as open, and 5 gave no verdict, assayer-5 among them for lack of time. Another 60 were not run.
