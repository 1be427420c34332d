# The first thinning is sized by the lag

**Problem.** Each step halved the sampling once, and took 16 s or more to show. With three collectors on one busy core, some seconds took 62 s.

Under N times the capacity the lag grows by 1 - 1/N in a second, so the first step is now up to three halvings. Beyond that, growth cannot be told from a stall.
These are the seconds from the start of the surge in `simulate --squeeze cores`, at the first collector, one run each:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Until 1 in 4, before | 29 | 36 | Never | 28 | 29 | 30 | 34 | 32 |
| After | 13 | 12 | Never | 12 | 13 | 12 | 12 | 12 |
| Thinnest rate before, 1 in | 8 | 8 | 2 | 4 | 8 | 4 | 8 | 8 |
| After | **16** | 8 | 2 | 4 | 8 | **8** | 8 | 8 |

A second step still follows in most, because jobs of seconds that were sampled in full run for up to 16 s there. The 62 s were not measured again.
Seconds that are shed before the first step still wait for 15 s of calm.

**What failed.** Alone, this left a collector thinning a minute after the surge, in seed 1. Steps were now taken back within the surge, which showed two older faults.

| Fault | Now |
|---|---|
| A live job counted as use only when it ended. A collector that was busy for 16 s seemed idle, took a step back, and then waited for its use to fall below that. | A job that runs through a whole second counts in it. Seeds 2 and 5 then failed. |
| A step back that had proved too early also held up all later ones, whose use is rightly higher. | It holds up only itself. Seeds 1 to 12 pass. |

## The stream before the backlog

Pages of the stream run on threads of their own, which shared the cores evenly with backlogs and repairs ([K78](bugs/K78.md), [K79](bugs/K79.md)).
Both now give way while pages are slow and no core is spare. Neither stops, since anyone may read all of history through the stream.

In `--mode overload --seeds 1..30`, groups over 5 s fell from 349 to 260, and no seed is late, before or after. That includes the changes to [dials](redialling.md) and [reviews](bounded-reviews.md).
Neither case was run on real processes, so both stay open.
