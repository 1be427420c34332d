# marked-slot: after a restore, a second could wait on for one lost slot

State: fixed.

The simulation found it, in 3 of 200 fresh `restore` seeds. It came with [steward-1](steward-1.md)'s fix, and was never released.

**Cause.** The gap that marks where a probe's term begins closes nothing if the folder's first run is known. But `recover` took the slot for closed, and did not give it up with the others.

**Fix.** That mark no longer counts against what is lost.

**Test.** `restore` seed 88100156, in the simulation's unit tests.
