# B118: the bench reads reports at over 1% of a link

State: no longer shows, when measured by the kernel. The excess is the meter's.

Found by the project's own runs: the bench's relay read 1.07 to 1.28% at the reference load, and [the kernel's stamps](../report-peak.md) had been read only at 8 sites.

**Run.** `bench/report_peak.py --duration 15 --flow-seconds 1` at 44d60321, once, at all 40 sites on an idle machine. The capture dropped nothing.
The busiest 100 ms had 17.52 Mb/s, or 0.88% of the link. The relay read 1.03% in the same run, up to 32 ms late.

**Cause.** The relay knows only when it read the bytes, so a stall of its thread bunches them.

**Test.** None is expected to fail. That script repeats the measurement.
