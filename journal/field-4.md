# field-4: Coarse stamps in a pcap file put variation far outside its bound

State: open.

Found by a model tester. Ticks of 15.625 ms gave 15,666 ± 4,646 µs for a true 300.

**Cause.** Only a unit that pcapng declares was allowed for.

**Fix.** `StampGrain` takes the common divisor of the steps between stamps for a tick, once frames share stamps in runs of several lengths. The divisor alone will not do, since evenly paced traffic has one too.
The first try took the least step. Fragments that share a stamp set it off in mix 92, whose variation then left its bound. That showed an older mistake: the solver took any stated lateness for an interface's, and so ruled out
steps and slews for coarse pcapng stamps too. It now asks `Timeline::is_on_crystal`. A tick that is no whole number of microseconds is not found.
The script holds with ticks of 15.625 ms and of 1 ms.

**Open.** With ticks of a whole second (`--tick-ms 1000`), 7 of 30 rows are still outside their bound of 1 s, by up to 1.5%. `analyze` takes each tick for a step, and each new stretch must learn the tick afresh.

**Failed attempt.** Spreading a tick's landmarks over it ended the false steps, but left 5 rows outside their bound, and named healthy taps for packets that seemed to arrive before they left.
Adding the tick to the axis error left 1 row, and the same blame. The solver fits a drift of over 3% to such stamps, and the bound does not cover it. Both changes were taken out.

**Test.** `FileSealing.AllowsForTheTicksOfACoarseClock`.
