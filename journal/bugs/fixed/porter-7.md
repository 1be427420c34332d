# porter-7: `analyze A B` loses a whole direction of a long path that is within the loss wait

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P1, P103. Rare: it needs a round trip well over the loss wait.
- **Shows:** with 1.6 s each way and clocks 30 s apart, 1,418 of 1,418 are lost. From 1.05 to 1.4 s that direction is `clock_uncertain`.
- **Cause:** `Limits::shift` (src/analyze/alignment.cpp:182) gives nearly all of the round trip to one direction. The loss rules seem not to allow for that much leeway. B55 admits only wrong seconds.

**Fix.** On an axis that nothing vouches for, the far clock may lead by all that the fastest packet seems to take. If that alone puts packets beyond the loss wait, the second's missing packets are `clock_uncertain` (`clock_agreement.cpp`).

**Not chosen.** Halving the round trip would deliver these packets, but would not help stamps that could be right as they are.

**Cost.** Between files with no declared clocks, a direction whose packets all truly outlast the loss wait is unknown too.

**Test.** `tests/finds/clocks/two_captures_of_a_long_path.py`. No earlier test had a round trip over the loss wait with free clocks.
