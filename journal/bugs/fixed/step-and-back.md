# step-and-back: A free clock that steps and soon steps back put delays outside their bound

State: fixed.

A model tester saw it in files, as a lead: a step of 0.3 s for one second gave 408 ± 152 ms for a true 280.

**Cause.** Every search for a step compares the fastest packets before an instant with those after it. When the clock comes back they are alike, so no step was found, and limits from both levels were mixed.

**Fix.** `clock/excursions` finds each direction's clearest run of packets at another level. It counts if the other direction moves the opposite way, or if it is sudden and level and no traffic refutes it.
Its limits are left out before the other searches run, and the seconds that it touches get its size added to their bounds.

| 6,000 runs of the solver with a step of 0.1 to 100 ms for 0.1 to 2 s, and 3 to 500 packets a second | A delay outside | A variation outside |
|---|---|---|
| Before | 107 | 187 |
| After | 7 | 27 |

Of 200 such networks from the tester's generator, 15 had a wrong row and 3 have. Those that are left have a step within a few times the path's jitter, or only one or two packets in it that all seem slower.
Packets that queued give the same stamps, so [the manual](../../../docs/clocks.md#what-the-bound-assumes) lists it as an assumption.

**Cost.** With no step, bounds grew by 0.6% in the same runs. Interfaces and clocks with a tight source do not take this path.

**What failed.** Scoring a run by its whole length chose the long stretch between any two stragglers. Counting a dip's own packets as its evidence found dips in plain jitter, and widened bounds by 8%.

**Tests.** `Excursions.*`.
