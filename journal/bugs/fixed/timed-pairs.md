# timed-pairs: Senders that send every packet twice on a timer were counted once

State: fixed.

A model tester saw it, as a lead: half the count, and where the first of a pair was lost, a delay too long by the timer and no loss.

| Cause | Fix |
|---|---|
| Gaps that survive the way were known for the sender's only if they varied. One steady gap passed for two taps with the same lag. | A gap of over 14 ms that both ends have is no tap's either. Under heavy loss, the pairs that arrive whole decide. |
| Up to 20 ms, another rule learned the habit, and did not ask the other end at all. | It now yields to the same finding. |
| At 50% loss, some of many quiet flows seem doubled by chance, and [the test for lossy pairs](taps-3.md) looked only at those. | It also asks whether all the pairs together fare as one rate of loss would have it. |

With 100 flows at 1 in 1, a timer of 20 to 100 ms and 2 or 50% loss, `sent` was 5 to 50% short, and is now exact. At 1 in 16 and 50% loss, one of three runs still had 3 rows with a wrong delay, where it had 31.

**Cost.** With a timer of up to 20 ms, the lost one of a pair is unknown, since its sibling's arrival may be a copy. Pairs under 14 ms apart still pass for a tap's copies, which is K105,
and so do pairs under 20 ms apart while nothing arrives.

**Tests.** `Pairs.OnOneLongTimerThatSurviveTheWayFeignNoTrailingTaps` and `BusyTrailingTap.IsNotFeignedByThoseOfManyQuietFlows`.
