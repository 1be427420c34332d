# miller-3: a short first fragment that comes alone is a stranger

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** hidden loss, and an untrue reason. A regression from the fix of [porter-8](../porter-8.md).
- **Promise:** P42, P47, P55. Plain use.
- **Shows:** 89 of 108 losses are found. With `--late`, 95 whole datagrams are unknown. With `--copies`, rows say `tap_missed_packets` of the healthy near tap. Before the fix all three were right.
- **Cause:** `ShortFragments` (src/packet/short_fragments.cpp) hashes a first piece joined where its rest comes within 20 ms, and alone where it does not. So one piece has two digests, and the two taps disagree just when the WAN tears, delays or repeats it.

**Test.** `tests/finds/capture/short_first_fragment_alone.py`.

**Fix.** The fix of [porter-8](../porter-8.md), which caused it, was undone.
