# assayer-14: a hub that passes on the first of two copies leaves every step unknown, and one carrier with no rows

State: fixed.

A model tester found it.

- **Severity:** medium. Nothing is measured on the legs, with no fault.
- **Promise:** P42, P58, P182.
- **Shows:** a spoke sends each packet to its hub over Red and Blue, on named circuits, and the hub drops the second copy. All 1,600 packets are `identical_packets` on Blue's leg and on the single leg from the hub. Red, whose copies are the ones that arrive, has no `leg` or `wan` row.
- **Cause:** not traced in full. The two departures are merged, as only one packet arrives. `strands_of` does not part circuits that meet at a hub, so the hub's second coming looks like a twin's.

**Test.** `tests/finds/copies/hub_passes_on_the_first_copy.py`.

**Fix.** `trace_copies` tries every reading of the sightings that carriers, hop limits and times allow, and says only what the simplest agree on. See [the design](../../copies-at-hubs.md), and `tests/system/test_random_copies.py`.
