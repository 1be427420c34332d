# Missing rows on a full machine

**Open, and not traced.** At eca6168a, `sojourn bench --scenario backbone --fraction 0.02 --duration 20 --flow-seconds 1 --seed 7313` had 258 `missing_row`, and no other wrong answer.
The load was more than the 32 cores bore, and frames reached probes up to 13.5 s late. One example was kept, and the logs were not:

    missing_row: 13 s in, truly 1 delivered, 0 lost: north to site035, leg from west-h1

[A stalled writer](../stalls.md#wrong-answers) also gives missing rows, but it gave `short_count` and an untrue `tap_silent` with them, and this run had neither.
The example is a leg with one packet, so a hub whose records come after both ends' ([active lanes](../active-lanes.md#what-failed)) is another guess. Thinning under overload is a third.

Five more runs at that size were ended before their check. Those that were checked, at smaller sizes and with frames up to 1.6 s late, were right.
Next, run it with `--dir`, and compare those seconds' rates and the hubs' arrival times.
