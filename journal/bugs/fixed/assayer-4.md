# assayer-4: scattered loss of copies through two hubs still blames healthy taps, unless the circuits are named

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Hidden loss and an untrue reason. It is what is left of [hubs-24](hubs-24.md).
- **Promise:** P42, P47, P182.
- **Shows:** in the network of [assayer-3](assayer-3.md), Red's first leg drops every tenth packet. All 160 are unknown there, as `tap_missed_packets` of both of h's taps. An outage inside h is hidden likewise. `wan` has the loss.
- **Cause:** the fix for hubs-24, `copies_apart`, needs a `circuit` on every departure. With carriers' names alone, the surviving copy still seems to have skipped h.

**Test.** `tests/finds/copies/scattered_loss_through_two_hubs.py`.

**Fix.** `trace_copies` tries every reading of the sightings that carriers, hop limits and times allow, and says only what the simplest agree on. See [the design](../../copies-at-hubs.md), and `tests/system/test_random_copies.py`.
