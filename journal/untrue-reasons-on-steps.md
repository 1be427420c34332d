# Untrue reasons on steps

## The problem

Five mixes had right counts, and a reason for an unknown packet that the checker refused. Each was traced with a debugger's breakpoint on `Packet::mark_unknown`, and then by printing the bursts that reached that line.

| Mix | Is the reason untrue? | State |
|---|---|---|
| 1091000050 | Yes. The hub's captures show one packet, and its loss. | Mended |
| 750749 | The reason was true, but it named the wrong probes. The checker did not know the doubt either. | Mended |
| 971000018, 1091000003 | The probe's records hold the doubt, but its captures do not | Open |
| 1071000247 | Yes. It is a real loss that a rule of `end_to_end` hid, and on no step. | Open |

## One of possible twins, dropped by the hub (1091000050)

The source's tap doubles its frames and drops some, so `wan` calls one packet lost and its further frames a repeat. The steps then took the burst for twins, which are unknown unless all arrive. But only one frame came to the hub, whose taps were sound, and none left. Whichever twin it was, the transit lost one packet.

The transit now has that packet with `wan`'s ruling, under the same conditions as the rule that delivers a lone frame in and out. It still passes every check on a missing step.

## A packet that left while its source was thinned (750749)

After a scan, the source's probe kept an even sample of 1 in 8 until second 8. Three packets left in the last 4 ms of second 7, and were lost after the hub in second 8. `wan` had no ruling on them, so they were `over_budget`. The row named the leg's far probes, which had not thinned. It now names the probes at either end of `wan` that did.

The checker took `over_budget` as true only if the row's own rate was lowered, and this flow's row was at 1 in 1. It now also accepts it on a step when all of these hold:

- One of the row's packets truly did not get across.
- That packet left its source in an earlier second, in which a path row of `wan` had a lowered rate.
- The row names a hand-off of the source. So the old answer is still refused.

The loss stays owed, and this mix still hides it: the far probes kept everything, so a better rule could call it lost.

## Results

| Run | Wrong rows before | After | Loss found, before | After |
|---|---|---|---|---|
| 1091000050, 10 seeds | 11 | 0 | 51.89% | 51.90% |
| 750749, 10 seeds | 26 | 0 | 1.19% | 1.19% |
| 60 fresh mixes from 1191000000, with `--routes 1 --nats 0.2` | 52 | 52 | 99.992% of what was owed | The same |

All 52 are in mix 1191000037, which is new to `tests/known/mixes`. Its transit delivers packets that the hub dropped, from `south-h1` to `south-h2` in 3.7 ms, and the next leg gets extra rows. The source sends over both carriers, and its first tap doubles and drops frames. So two carriers' comings are probably read as one coming and its going. I have not traced that.

## Left: a tear after a hub with one hand-off (971000018, 1091000003)

`Reassembly` keeps one list of pieces for a datagram at a tap, whatever their hop limits. If the datagram comes whole and leaves by the same tap, that list is whole whether or not the hub dropped a fragment. When it then arrives torn, `DatagramFollower` cannot choose between the transit and the next leg, and says `inconclusive`. That hides 65 of 67 and 20 of 70 of the losses owed on the two mixes' legs.

The rows name far probes because a row never names its own `from` for a doubt about a fate. The frames' hop limits do show where the tear was, so the checker is right to refuse. The probe must list the pieces, or count the fragments, for each hop limit. That is a new field in the batch.

## Left: stragglers make up for a lost sample (1071000247)

One packet in 100 is 6 to 12 s late. `excuse_counted_through` excuses a missing sample if the far tap's count lacks nothing around it. Here the lack rose by 0.34 of a packet, averaged over 32 samples on each side, which is under the half that shows a loss.

The rule trusts a span if the lack hardly ever falls by half a packet in the window. Until the first stragglers arrive the lack climbs steadily, so it never falls, however ragged it is: it fell at 677 of 2,383 single steps. Once they arrive they cancel some of the climb, and now and then a loss.

With the same draws and the stragglers 3 s later, no row is wrong. Over 12 seeds, 3 runs had 4 wrong rows.

Measuring the falls from the window's mean climb should mend it. I did not try that, since it also narrows the excuse for rare edits on a lossy path, where the price is false loss, and so needs a sweep of its own. Nor did I change the checker: it could only accept `inconclusive` in every sampled row beside stragglers.

## Wrong guesses

- For 1071000247, I expected a quiet window before the first stragglers. The lack was ragged throughout, and its climb hid that.
