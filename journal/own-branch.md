# One search for a multicast packet's branch

## The problem

After [the receivers' ways](receivers-ways.md), the legs still guessed a packet's branch in five places, from whatever had arrived in the window, and a gate checked the guess afterwards.
Of 700 fresh random networks 7 were wrong. Two seconds could read one packet differently, and so count its loss twice (seeds 3001 and 50357).
Model testers then found [surveyor-5](bugs/fixed/surveyor-5.md), [surveyor-6](bugs/fixed/surveyor-6.md), [surveyor-9](bugs/fixed/surveyor-9.md) and [drayman-5](bugs/fixed/drayman-5.md).

## The design

`legs/own_branch` traces one chain backwards, from the arrival or from each dead end. The gate is its verdict on whether the dead ends have one culprit.
What is left is put in order by the code for unicast, which now has no rule for groups.
It replaces `keep_own_sites`, `branches_off`, `keep_own_branch`, `may_end_there`, `passes_half_seen`, `follow_past_a_receiver`, `ends_at_its_dead_ends` and `GroupWays::dead_ends`.

`legs/feeders.cpp` stays, as a tie-break between two sites that both sent the packet by the carrier on which it came. It cannot choose between carriers.

`scenarios/group_mix.py` is new. `mix.py` never had a hub and a group together.

| | Before | After |
|---|---|---|
| `random_ways.py 70000 500`, tuned to: wrong networks | 5 | Those five pass |
| The same: drops on their own step, with named two-ended circuits | 98.9% | 100% |
| `random_ways.py 900000 2000`, fresh, with a stricter check of counts: wrong networks | Not run | 5, and 3 with false loss |
| The same: drops on their own step, with named two-ended circuits, and in all | Not run | 100% and 96.0% |
| `group_mix.py` 0 to 199, tuned to: mixes with a wrong row | 49 | 36 |

The three with false loss were then mended (900612, 900873 and 901659).

## What failed

- **A dead end for each entry by itself.** A hub that left by one carrier was then a dead end for the other. That hid 218 of 339 losses in `multicast-through-a-hub`, and 72 of 200 group mixes were wrong.
- **Trusting one neighbour.** With only the packet before or after, a move inside an outage put false loss on the first leg (group mixes 19, 54, 111 and 116).
- **Ruling out a hub's idle exit because arrivals left by another.** On one unnamed carrier that choice is a tie, so seed 3143 had false loss again.
- **Ruling out a leg that was seen to deliver.** It may have reached one of two hubs, and not the other (seed 70420).
- **Booking the copy that `wan` had chosen,** while the gate judged another: 10 of 500 networks had false loss.
- **Trusting a neighbour whose own way was a tie** ([mason-7](bugs/fixed/mason-7.md)).

## What is left

- **Seeds 900742, 901647 and 920147** count packets off their way. They are in `tests/known/test_open_ways.py`, and were not traced.
- **Where a hub and the source share a carrier,** most of the 36 mixes show the wrong one's steps, or leave a packet unknown that the checker wants placed (B35). A few have false loss on the first leg, when a group moves to a hub that drops it at once.
- **`PlainJourneys::keep_own_branch`** repeats the choice for the quick path, and `twins/onward.cpp` still reads the window's arrivals where the receiver is a hub. `follow_copies` goes round the gate.
