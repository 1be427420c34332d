# field-4: Coarse stamps in a pcap file put variation far outside its bound

State: fixed.

Found by a model tester. Ticks of 15.625 ms gave 15,666 ± 4,646 µs for a true 300.

**Cause.** Only a unit that pcapng declares was allowed for.

**Fix.** `StampGrain` takes the common divisor of the steps between stamps for a tick, once frames share stamps in runs of several lengths. The divisor alone will not do, since evenly paced traffic has one too.
The first try took the least step. Fragments that share a stamp set it off in mix 92, whose variation then left its bound. That showed an older mistake: the solver took any stated lateness for an interface's, and so ruled out
steps and slews for coarse pcapng stamps too. It now asks `Timeline::is_on_crystal`. A tick that is no whole number of microseconds is not found.
The script holds with ticks of 15.625 ms and of 1 ms.

**Ticks of 0.5 and 1 s** still left 7 of 30 rows outside their bound, and had two more causes.

| Cause | Fix |
|---|---|
| With no network file, hosts were put on a side by their stamps, which such ticks swamp. A host on the wrong side has delays of -20 ms. | Within two ticks of the divide, the order of the shared packets at the two taps tells, which needs no clock. Failing that, hop limits do ([taps-8](taps-8.md)). |
| `analyze` took each tick for a step, and the matcher took the stamps for exact places. | A tick's landmarks are spread over it, a step must exceed two ticks, and the tick is added to the axis error. |

**Cost.** With ticks of 1 s and a loss wait of 2 s, about 2% of one direction's packets are `clock_uncertain`.

**Wrong guess.** An earlier attempt made only the second fix, and put what was left down to a drift of 3% that the solver had fitted. It had fitted none.

**Tests.** `FileSealing.AllowsForTheTicksOfACoarseClock` and `test_stamps_in_long_ticks_misplace_no_host_and_pass_for_no_step`.
