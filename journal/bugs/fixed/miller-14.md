# miller-14: a stray frame still lets a dead tap vouch for 30 s, if its file goes on

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss. No regression: it is [capture-13](capture-13.md) with a tap that returns.
- **Promise:** P1, P49.
- **Shows:** 2,947 packets are lost in `analyze`, before the fix and after. Live probes have no loss, so the two differ (P43).
- **Cause:** not traced. `Intake::listen_for_hellos` (src/probe/seal/intake.cpp) sets one flag with no time, so hellos that come after the silence seem to vouch for it.

**Test.** `tests/finds/capture/stray_frame_in_a_dead_taps_file.py`.

**Fix.** In src/probe/seal/silence.cpp, later frames of a file no longer vouch for an earlier stray one.
