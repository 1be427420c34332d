# screens-5: the traffic rate counts unmeasured time as no traffic

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P132, P279.
- **Trigger.** The period reaches back before the probe started, or its tap was blind for some of it.
- **Expected.** The steady 4.6 Mb/s, no rate, or a note.
- **Got.** 32 s after the start: 2.45 Mb/s at 1 min, 40.8 kb/s at 1 hour and 56.7 b/s at 30 days, with no note. With 12 of 20 s blind: 1.85 Mb/s. With all blind: "0 b/s, 0 packets".
- **Corrections.** It also holds for blind time, where the box is tagged "partly unknown", and for the chart's points. A dead probe does not always give "not counted": in screens-1's run, 14 measured seconds of about 1.2 Mb/s read 276 kb/s at 1 min.
- **Cause.** `data/figures.ts:137` divides by the row's `seconds`. A blind second has `bytes` 0 and not null, and `src/results/figures.cpp:79` voids a sum only for seconds that had samples.
- **Rule.** A rate is over the time that was measured, or says that it is not.

**Fix.** A row with a gap has no rate. Any other is over its seconds with traffic, and says how many those were. Rows cannot tell idle time from time before a probe started.

**Test.** `tests/system/test_console_coverage.py`, and the script screens-5.
