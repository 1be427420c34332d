# miller-13: a live probe reports `capture_drops` for a short fragment that it held back

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a hidden outage, with an untrue reason. A regression from the fix of [porter-8](../porter-8.md).
- **Promise:** P42, P43, P47.
- **Shows:** none of 967 losses is found, with an outage of 3 s among them. All are `capture_drops` at a tap that dropped nothing. The fragments are of another path. Before the fix all were found.
- **Cause:** `ShortFragments` holds a lone piece for 20 ms and until the next frame, but sealing does not wait for it. `Intake` (src/probe/seal/intake.cpp:137) then finds its sample in sealed time, and declares drops for the whole tap.

**Test.** `tests/finds/capture/held_back_fragment_is_no_drop.py`.

**Fix.** The fix of [porter-8](../porter-8.md), which caused it, was undone.
