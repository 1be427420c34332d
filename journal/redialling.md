# Probes made slow collectors slower

**Problem.** With 1,000 probes and twelve starved collectors, handshakes took 1.58 of 7.05 cores, and a second run used up the relay's 20,000 descriptors ([yardsticks](yardsticks.md)).
Reading the code gave four causes.

| Cause | Now |
|---|---|
| A probe hung up on a collector after 0.75 s of silence, and dialled it again at once. | After six such drops it keeps its connections, moves only its reports, and rests between dials. |
| It dialled one more collector for each that it shunned, up to all twelve. | Four at most. |
| Up to 4,096 dials queued at a collector, which answered each hello, even if its probe had given up. | 512 queue, and those that were given up are only closed. |
| The bench's relay went on dialling a full queue after its probe had left. | It stops. No test reaches this. |

The rig of `TwelveCollectors` has one real probe, and collectors that each run for 50 ms between random pauses. One seed, two minutes each:

| Longest pause | Dials before | After | Worst time to reach a collector, before | After |
|---|---|---|---|---|
| 2 s | 153 | 11 | 2.0 s | 1.8 s |
| 5 s | 115 | 28 | 7.3 s | 3.9 s |
| 10 s | 141 | 20 | 16.9 s | 8.3 s |

The probe's two changes were not measured apart, and **1,000 real probes were not run again**.

**Price.** When all twelve refuse reports and then only one recovers, a probe with twelve connections reaches it without a dial. With four it had caught up after 58 s.
In the first version it had not after two minutes, since it dialled no collector that it shunned. It now goes round all of them while nothing is being saved.

**Not built.** Backing off after every failed dial would slow the return from an outage, in which dials cost no collector anything.
A cap on the handshake thread's CPU would make more dials time out, and slow the return from a blackout.

## The 53 wrong answers

They fit a late writer, which there was the bench. Those printed were at two sites whose streams had no clock source: rows with no packets, then `clock_step`, then right.
The bench's starved generators wrote frames up to 13.6 s late. A writer that is late from its first frame gives the probe the same input as a slow clock, and its catching up is then a step,
as [docs/clocks.md](../docs/clocks.md) says. `TwoTimes.SoWhenItCatchesUpThatIsAStepUnlessTheClockHasASource` gets that step from a writer that starts 4 s late, with no collector at fault.
The probes' logs of the run were not kept, so this is inferred from the rows. The limit holds for a real writer too, but not for an interface, or a stream with a source.
