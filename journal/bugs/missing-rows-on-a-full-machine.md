# Missing rows on a full machine

State: fixed, as far as a run whose logs are gone can be traced.

At eca6168a, `sojourn bench --scenario backbone --fraction 0.02 --duration 20 --flow-seconds 1 --seed 7313` overfilled 32 cores. It had 258 `missing_row`, and no other wrong answer. One example was kept:

    missing_row: 13 s in, truly 1 delivered, 0 lost: north to site035, leg from west-h1

**Cause.** Overloaded collectors ask probes to thin. A step with no sample left keeps its row, but only in the role that the remaining samples give its probe.
If those all came to a hub at one probe and left at another, packets that crossed it any other way had no leg or transit row.

**Fix.** A hub's probes get rows in both roles when their counts of all packets show another way. Either packets had already passed the router where the samples come, or over a 32nd more went than came.
Such a row has no `packets`, since the probe's count is mostly another step's. Giving both rows always would put two unused steps on every thinned path through a hub.

We forced thinning in the slicer with a local edit, on a backbone of 15 sites at two rates, for 12 seeds each:

| Halvings | `missing_row` before | After |
|---|---|---|
| 1 | 76 | Not run |
| 3 | 144 | 0 |

Like the example, those that we read were legs and transits of a few packets. The shares decided (32.0 and 48.0%) and of loss found (32.3 and 49.9%) did not change.

**Left.** Counts cannot show a turn at the exit by under a 32nd of the packets ([B40](fixed/B40.md)). Such a step has no row in a second with no sample, as at any sampling rate.

**Wrong guesses.** We suspected [a stalled writer](../stalls.md#wrong-answers) and a hub that reports last. Then we nearly taught the checker to excuse thinned rows, which the product promises to keep.

**Test.** `ThinnedLegs`.
