# porter-6: a moment of flooding at the source is loss on the other carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P1, P2. Plain use.
- **Shows:** for 200 ms a switch floods Blue's frames, so Red's near tap sees them too. All 62 are delivered on Blue, and also sent and lost on Red.
- **Cause:** `Carriers::weigh` (src/match/fate/twins/carriers.cpp) decides for the whole window that the taps are separate, so any packet at both has two copies.
  Only the frames' MAC addresses tell this from a short spell of real copies that Red lost entirely while it delivered all else. No page lists it as a limit.

**Fix.** That of [proofer-9](proofer-9.md). The 62 frames are `repeats` on Red.

**Test.** `tests/finds/copies/brief_flooding_at_the_source.py`.
