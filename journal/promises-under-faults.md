# The promises under faults, with hubs, multicast, NAT and automatic rates

**Problem.** Real processes had been failed only under plain traffic. A model that wrote none of the product [listed the promises](../docs/promises.md), and ran
`bench/machines/check-promises`: six collectors in three zones, and 48 probes at 12 sites with 200 Mb/s links. **This is a light load,** of about 0.3 cores a collector.
It shared 32 cores with other work. No row depends on that, but times are only upper bounds, and say nothing of the reference load.

## First run

The product was at 949eaedc, the seed was 9102, and the machine was 60 to 99% busy. The truth judged 680,000 path rows and 10.2 million flow rows, and the history 120,000 answers.
Nothing acknowledged was lost, no loss was false, and no final row changed. **Every case still failed,** since some paths were short of their goals.

| Case | Wrong rows | History | Short, of 700 paths | Time to final: p99; longest | Busiest 100 ms, of 2 Mb/s |
|---|---|---|---|---|---|
| `zones-in-turn` | None | Clean | 9 | 2.7; 4.8 s | 1.28 |
| `servers-in-turn` | None | Clean | 9 | 3.0; 4.7 s | 1.10 |
| `probes-in-turn` | 101 `extra_row`, 38 `delay_outside_bound` | Clean | 10 | 3.3; 3.7 s away from the struck site | 1.61 |
| `majority-lost` | None | 22 `late`, 1 `step_final_too_soon` | 3 | Live again in 7.6 s, backlog in 13.2 s | 1.63 |
| `upgrade`, two real builds | None | Clean | 8 | 2.5; 3.6 s | 1.14 |
| `etcd-in-turn` | None | Clean | 7 | 2.4; 3.3 s | 1.16 |

All 11 claims of `upgrade.py levels` held.

## Second run, on the final code

The product was at 987c8e6a, with the same seed, and the machine was 44 to 100% busy. The truth judged 567,000 path rows and 7.0 million flow rows, and found none wrong.
In 117,000 answers no final row changed. **Every case still failed.**

| Case | Wrong rows | History | Short, of 700 paths | Time to final: p99; longest | Busiest 100 ms, of 2 Mb/s |
|---|---|---|---|---|---|
| `zones-in-turn` | None | Clean | 3 | 2.7; 4.1 s | 1.14 |
| `servers-in-turn` | None | Clean | 2 | 2.9; 4.5 s | 1.29 |
| `probes-in-turn` | **Not judged** | Clean | | 3.3; 7.3 s away from the struck site | 1.67 |
| `majority-lost` | None | 17 `late`, 108 `served_late` | 2 | Live again in 8.5 s, backlog in 13.9 s | 1.68 |
| `upgrade`, two real builds | None | Clean | 1 | 2.5; 3.5 s | 1.19 |
| `etcd-in-turn` | None | Clean | 2 | 2.4; 3.3 s | 1.10 |

All 11 claims of `upgrade.py levels` held.

- **The comparison of `probes-in-turn` did not finish.** It waits up to 180 s for a row that is short or missing. Seconds from about 23 to 30 turned final only with the retirement, so the hub's probe was probably
  killed before it had sent them, while the truth excuses only its last second. That would be a race in the case, but the rows were not kept, so it is not proved.
  In three more runs those seconds were final before the retirement, and no row was wrong.
- **The lateness in `majority-lost` cannot be judged.** The worst `late` second took 11.9 s, with the machine 96 to 100% busy. It was late in all three runs that were made, so it needs a quiet machine.
- **Fewer flows are measured than in the first run.** Of flows' active seconds, 61% have a timed packet, against 72%, and the losses owed fell by a third. So fewer short paths is not plainly a gain.
  An 8 s run of `scenarios` shows it too, at 59% against 64%. The likely cause is 5905ffd3, whose wider digests spend the same budget.

## Finds

| Find | What is known | Test |
|---|---|---|
| Wrong rows beside a hub's dead hand-off | Known before, and fixed by c1e6081b | `hub-extra-row-beside-a-blind-handoff` |
| A flow through a hub lacks its transit and second leg | Found by playing the same traffic through `scenarios` with seed 9101, with no fault. d81cd998 and 1ddead8f keep the rows of a thinned step, and that seed now passes. | `ThinnedLegs` |
| Under `auto`, thin paths leave 0.1 to 0.2% undecided | It needs no fault, hub or NAT. It vanishes without identical packets, and at 1 in 1. | `tests/known/mixes/auto-twins-*` |
| Under `auto`, about 1 owed loss in 600 is unknown, which puts its path short | With no fault and a NAT, 3 of 37 small runs have one. The live runs also had some between sites with no NAT. | `tests/known/mixes/auto-hidden-*` |
| Legs turned final 46 ms before their `wan` | In calm time, in 1 of that case's 6,775 seconds of legs. No row was wrong. The cause is not known. | None that fails reliably |
| As a hub's probe returned, 24 segment-seconds between healthy sites took up to 38 s, with an empty `waiting_for` | `probes-in-turn` with seed 9103 at bc63495a, on a full machine. Probably a collector's late scouting sent them to a review, which then waited for the hub's backlog. Starving one collector gives 19 and 21 s if the hub goes away again 10 s later, and 10 and 11 s if 6 s later. A plain return after a cut gave 4 and 6 s. | `test_held_reviews_…`, with `REHEARSE=1` |
| The first second after a blackout took up to 11.0 s | As [K75](bugs/K75.md). The machine was 80% busy, so the last second of that cannot be laid to the product. | K75's |

## What was wrong with the checks

- The budget was held to 20 Mb/s on every load, ten times too much here. It is now 1% of the site's link.
- A server that ended by itself failed only an upgrade. It now fails any case.
- `test_planted_rows.py` failed in about one run of four. It plants a loss in a thinned flow's row, and the truth does not know which packets thinning kept, so any true loss of that flow excused it.
  The first guess, that `egress` loses nothing, was wrong. That flow now has no true loss. The gap in the checker remains, and the manual states it.
- c8f01260 let the console's test wait 90 s for the carrier's headline, whatever it showed meanwhile. The first headline must now be true, and the carrier's at one look once its rows show the burst.
- f40aec32 only renames a fault, and is as strict. d942af7f still demands just three causes, and waits out only one that is true.
