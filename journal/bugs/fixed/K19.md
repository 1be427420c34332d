# K19: false loss where rewriting takes about 1% of a busy probe's lane

State: fixed.

The project's own mixes found it. The ends sample rewritten packets independently, so the far stage may have none of them in a window.

**What was done.**

- One busy lane took the witnesses from all of a probe's thin ones. Only directions that can have witnesses now count against their room.
- On a path with up to about 200 samples a second, a missing packet of a flow that never matches now looks for strangers over 9 s, not 5. It looks over
  13 s if such hosts keep losing. Doing so for every such packet made ordinary loss at the reference load wait for input that collectors keep only on disk.

In 96 runs with one lane of some 30,000 packets a second, and NAT or sequence rewriting of 1% or 3% of a thin lane's hosts, those with false loss fell from 32 to 1.

**Counts between matches.** A rewritten packet counts at the far tap, sampled or not. Counts by slot are blurred by the packets in flight, so a few records of each slice now carry the tap's running count.
If the difference between the two taps' counts is the same at the matches before a missing packet and at those after it, nothing was lost, and it is `inconclusive`. That holds for any
rate and any middlebox that keeps the packet on its lane, and reads no further back. It takes about 8 bytes a slice (by estimate 1% of the reference load's reports), and one addition a frame.

**Lanes that reorder.** A match's own delay tells how many packets overtook it, so the counts are corrected by a line through the delays, and averaged over the window. The scatter about that line gives the error.
A packet is `inconclusive` if nothing of its flow matches, the error is at most half a packet, and the counts rose by under twice that error. This was once modelled and dropped for what it hides. It is now built, since false loss is the worse fault.

Samples that read as lost, in model-made captures of 5,000 packets a second at 1 in 16. Each is all that is seen of its flow.

| Truth | Jitter | Samples | Before | After |
|---|---|---|---|---|
| Rewritten | 1 ms | 63 | 28 | 0 |
| Rewritten | 5 ms | 54 | 25 | 2 |
| The lane's only loss in 3 s | 1 ms | 57 | 57 | 56 |
| The lane's only loss in 3 s | 5 ms | 57 | 57 | 38 |
| Lost, and the lane loses 2 packets a second | Either | 114 | 114 | 114 |

**Cost.** The third and fourth lines (`test_k19_a_lone_loss_on_a_busy_lane_that_reorders_is_found`).

**Tried against that cost, and not kept.** The average's error comes from the few marks, so a batch of up to 2,048 records gave up to 64 counts a slice in place of 8. A stricter limit on the error was tried too.
Each cell gives real losses hidden, then rewritten samples read as lost, both of 30.

| Jitter | As it is | Error of at most 0.25 | More counts |
|---|---|---|---|
| 1 ms | 0, 0 | 0, 0 | 0, 0 |
| 5 ms | 9, 5 | 0, 30 | 0, 0 |
| 10 ms | 0, 29 | 0, 30 | 2, 2 |
| 20 ms | 0, 30 | 0, 30 | 7, 5 |

The stricter limit brings the false loss back. More counts pass the lone loss's test and remove most false loss, but the hidden loss moves to heavier jitter. They also hid a few more real losses in 4 of 300 mixes,
with six wrong rows in mix 31000267. That flow has matches, so it is the exact rule that went wrong on marks so close together. They would take a byte a record from the allowance that sizes need too.
A next try should give the extra counts to the average alone, and only from what the sizes leave.

**Why it stays open.** The counts say nothing where packets overtake each other by much more than that, where others are lost within about 2 s, or where one near tap feeds several far ones.
Only selection on bytes that rewriting spares would close it, and [that has its own faults](../../alibis.md#a-few-rewritten-flows-on-a-busier-lane).

**Tests.** `EvidenceTest.ABusierDirectionIsWitnessedHoweverBusyAnotherIs`, `Witnesses.ABusyDirectionTakesNoRoomFromAQuietOne`,
`LittleTraffic.AStrangerTenSecondsEarlierSpeaksForAHostThatNeverMatches`, `test_a_few_rewritten_packets_on_a_busy_lane_are_not_loss`, `test_a_few_rewritten_packets_on_a_busy_lane_that_reorders_are_not_loss`.

`test_k19_a_few_rewritten_packets_on_a_busy_lane_that_reorders_heavily_are_not_loss` shows what is open.

**Since 0.6.0.** Both ends now keep the same packets across a NAT or a sequence shift, and the counts between matches are gone. See [cover](../../cover.md).
`test_a_few_rewritten_packets_on_a_busy_lane_that_reorders_heavily_are_not_loss` and `test_a_lone_loss_on_a_busy_lane_that_reorders_is_found` pass.
