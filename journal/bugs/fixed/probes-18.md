# probes-18: a resumed replay lost the rest of its file

State: fixed.

Found by a model tester. A replay was stopped by a signal and run again, and most of the file was final as unknown.

The resumed run declared no earlier time, so it passed for a run of the probe's *previous* folder, whose opening gap closed the rest of the file.
The fix and cost are those of [probes-5](probes-5.md).

**Test.** `Replay.ThatIsResumedKeepsTheRestOfItsFile`.
