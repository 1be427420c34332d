# K19: false loss where rewriting takes about 1% of a busy probe's lane

State: open.

The project's own mixes found it. The ends sample rewritten packets independently, so the far stage may have none of them in a window.

**What was done.**

- One busy lane took the witnesses from all of a probe's thin ones. Only directions that can have witnesses now count against their room.
- On a path with up to about 200 samples a second, a missing packet of a flow that never matches now looks for strangers over 9 s, not 5. It looks over
  13 s if such hosts keep losing. Doing so for every such packet made ordinary loss at the reference load wait for input that collectors keep only on disk.

In 96 runs with one lane of some 30,000 packets a second, and NAT or sequence rewriting of 1% or 3% of a thin lane's hosts, those with false loss fell from 32 to 1.

**Why it stays open.** For any rate of sampling, some rewritten share is small enough to leave a missing packet and no stranger. A probe with dozens of thin lanes also has
too little budget to list many witnesses for each. Only selection on bytes that rewriting spares would close it, and [that has its own faults](alibis.md#a-few-rewritten-flows-on-a-busier-lane).

**Tests.** `EvidenceTest.ABusierDirectionIsWitnessedHoweverBusyAnotherIs`, `Witnesses.ABusyDirectionTakesNoRoomFromAQuietOne`,
`LittleTraffic.AStrangerTenSecondsEarlierSpeaksForAHostThatNeverMatches`.

`test_k19_a_few_rewritten_packets_on_a_busy_lane_are_not_loss` shows what is open.
