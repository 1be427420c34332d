# porter-7: `analyze A B` loses a whole direction of a long path that is within the loss wait

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P1, P103. Rare: it needs a round trip well over the loss wait.
- **Shows:** with 1.6 s each way and clocks 30 s apart, 1,418 of 1,418 are lost. From 1.05 to 1.4 s that direction is `clock_uncertain`.
- **Cause:** `Limits::shift` (src/analyze/alignment.cpp:182) gives nearly all of the round trip to one direction. The loss rules seem not to allow for that much leeway. B55 admits only wrong seconds.

**Test.** `tests/finds/porter/porter-7.py`.
