# miller-7: datagrams with a short first fragment no longer match beside a remote mirror

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a whole flow is unmeasured, with an untrue reason. A regression from the fix of [porter-8](../porter-8.md).
- **Promise:** P42, P47, P55, P98. Plain use.
- **Shows:** all of about 1,200 datagrams are `packets_rewritten`. Before the fix all were delivered and timed. GRE at only one tap does the same, and so does an upgrade in which one probe is still 0.7.0 (P238; run live).
- **Cause:** `ShortFragments::is_one` (src/packet/short_fragments.cpp) reads only the outermost header. The plain tap now joins the pieces and the mirrored one does not, so their digests differ.

**Test.** `tests/finds/capture/short_first_fragment_beside_a_mirror.py`.

**Fix.** The fix of [porter-8](../porter-8.md), which caused it, was undone.
