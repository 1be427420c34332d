# K42: Slews still break bounds slightly

State: fixed.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** We ran the solver's test of a 500 ppm slew on a thin hop with 160,000 seeds, and checked variation too. Six variations were outside their bound, by up to 82 µs, and three delays, by up to 19 µs.

| Runs | Cause | Fix |
|---|---|---|
| 5 variations | The slew made a contradiction, which a vote among stamps ended. The vote levels the limits, and those then vouched for a steady clock. | After a contradiction, a quiet slew is allowed for throughout. |
| 1 variation | The clock drifted one way and slewed the other, and we measured from end to end. | The drift that a quiet slew could make up for is added. |
| 2 delays | The slew began late in the second, on a hop that had no gap, where the clock is read at only five instants. | It is read at 17 wherever a hop leaves a slew open. |
| 1 delay, by 6 µs | The same, but no hop was seen to leave the slew open. The steady hull ran on past the bend, and only the limits next to the second's ends showed it. | It is also read at 17 where those allow 40 µs more than the hull. |
| Mix 8002303 | One clock of a hop had stepped, and so no slew was allowed for in the other. | Each clock of a hop answers for itself. |

**Cost.** A variation's bound on a free clock in a file or stream can grow by up to 0.7 of the drift over the second: about 100 µs by default. Interfaces are untouched.

**What failed.**

- Forgiving no bow mends the last run. But a path with 10 packets a second on its hops goes from 154 to 194 µs, and to 207 in one window, which is degraded. We did not pay that for 6 µs in 1 of 160,000 slews.
- Forgiving it only between two limits changed nothing.
- A finer search on the steady hull mended one of the three delays. Reading 128 instants, or comparing the hull's tilt, did nothing for the last.
- Adding the whole drift took a steady path's variation bound to 321 µs.

We had taken all six variations for the drift, as the earlier record did. Only one was.

**Tests.** `Slews.OneThatIsTakenForLateStampsWidensTheVariation`, `Slews.ABendLateInTheSecondIsWithinTheBound`, and `Slews.OneThatPassesForDriftHidesInNoGapOfAThinHop`, which now checks variation.
The last two have `Slews.ABendThatAHopOf20MicrosecondsHidesIsWithinTheBound` and the mended mix `a-slew-beside-a-neighbours-step`.
