# second-5: probes on new folders with slow clocks vouched that a restore had lost nothing

State: fixed.

A model tester found it, on real processes. `recover` named no hole, and final rows changed.

**Cause.** A folder's age was the earlier of two clocks' words, which is the safe side for replays and not for `recover`.

**Fix.** `recover` takes the later. Any run that was heard shows how far the probe's clock is off.

**Test.** `RestoredDisk/ClocksSlowBy.IsNotOutvotedByProbesOnNewFolders`.
