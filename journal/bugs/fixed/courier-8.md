# courier-8: a hub's transit reads as no traffic while the source is late and the hub's other tap was blind

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium: an answer lacks rows, and names nothing.
- **Promise:** P108, P279. Two faults of probes. It is a variation of [chaos-4](chaos-4.md).
- **Shows:** south's probe is cut off, and hub-red is down for 12 s. `/paths?segment=transit&from=hub-blue` gives no row for that time, with `unavailable` empty. Once south is back, it gives 242 packets. `/flows` does name the time as awaited.
- **Cause:** `Worker::note_silences` (src/cluster/judging/worker.cpp:474) trusts a path's own row to say that it waits. But only hub-blue has yet shown these packets, so the draft has a row only for the blind hub-red, which the `from` filter removes.

**Fix.** With `from`, a provisional second stands for an awaited one only if it has a row of that probe.

**Test.** `NamedTime.AnotherProbesRowDoesNotStandForTheOneAskedAbout`, and the script courier-8.
