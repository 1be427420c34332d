# K19: false loss where rewriting takes about 1% of a busy probe's lane

State: open.

The project's own mixes found it. The ends sample rewritten packets independently, so the far stage may have none of them in a window.

**What was done.**

- One busy lane took the witnesses from all of a probe's thin ones. Only directions that can have witnesses now count against their room.
- On a path with up to about 200 samples a second, a missing packet of a flow that never matches now looks for strangers over 9 s, not 5. It looks over
  13 s if such hosts keep losing. Doing so for every such packet made ordinary loss at the reference load wait for input that collectors keep only on disk.

In 96 runs with one lane of some 30,000 packets a second, and NAT or sequence rewriting of 1% or 3% of a thin lane's hosts, those with false loss fell from 32 to 1.

**Counts between matches.** A rewritten packet counts at the far tap, sampled or not. Counts by slot are blurred by the packets in flight, so a few records of each slice now carry the tap's running count.
If the difference between the two taps' counts is the same at the matches before a missing packet and at those after it, nothing was lost, and it is `inconclusive`. That holds for any
rate and any middlebox that keeps the packet on its lane, and reads no further back. It takes about 8 bytes a slice (by estimate 1% of the reference load's reports), and one addition a frame.

**Why it stays open.** The counts say nothing where packets overtake each other, where others are lost within about a second, or where one near tap feeds several far ones. Asking less than an exact agreement would hide
lone real losses. Only selection on bytes that rewriting spares would close it, and [that has its own faults](alibis.md#a-few-rewritten-flows-on-a-busier-lane).

**Failed attempt.** On a lane that reorders, a match's own delay tells how many packets overtook it, so the counts can be corrected and averaged. In a model of the known case (5,000 packets a second, 5 ms of jitter) that cut their noise
from 4.1 packets to 0.41, with 2 s of matches on each side. It would still hide 12% of lone real losses and keep 11% of the false ones, so it was not built.

**Tests.** `EvidenceTest.ABusierDirectionIsWitnessedHoweverBusyAnotherIs`, `Witnesses.ABusyDirectionTakesNoRoomFromAQuietOne`,
`LittleTraffic.AStrangerTenSecondsEarlierSpeaksForAHostThatNeverMatches`, `test_a_few_rewritten_packets_on_a_busy_lane_are_not_loss`.

`test_k19_a_few_rewritten_packets_on_a_busy_lane_that_reorders_are_not_loss` shows what is open.
