# again-4: no witness was awaited if the probes' streams had ended when the copy was made

State: fixed.

A model tester found it, on real processes. It was left by the fix of [K4](../K4.md). Until the probes were heard, answers lacked final rows and named nothing.

**Cause.** Any ending counted as a probe that was no longer at work. But a live stream that ends is like one that was stopped.

**Fix.** Only a replay's end and a retirement count. **Cost.** After such streams, a restart with no probe is ready 8 s later.

**Test.** `Rollback.StreamsThatHadEndedAreWaitedForToo`.
