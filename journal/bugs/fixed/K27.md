# K27: Two carriers with a second fault in a tap or clock give a few wrong mixes

State: fixed.

The project's own mixes found it: 1 to 6 in each fresh 2,000 at 0.5.0.

**Fixed.** A hand-off's late copies were taken for runs, since two carriers bring as many frames to the far stage. Each probe there is now counted by itself.
Two carriers' copies that left on either side of a slot's edge were not seen to have left together. The tests are `late-copies-on-one-of-two-carriers`
and `two-carriers-copies-straddle-a-slot` in `tests/system/mended_mixes`.

| Mix | Cause | Fix | Mended mix |
|---|---|---|---|
| 6000001 | With free clocks, two carriers' copies taught a flow that its packets pass twice. That pattern then merged twins on one carrier. | A pattern that always changes probes says nothing of one probe. | `close-twins-on-two-carriers-with-free-clocks` |
| 5000230 | Taps that see each other's frames were known only by packets that each has once, and these also trailed. | A trailing tap's copies are set aside first. | `trailing-taps-that-see-each-other` |
| 7710916 | A missed twin's arrival passed for a copy on the other carrier, and so for proof that the taps are separate. | What arrived before the packet left has no vote. | `a-missed-twin-beside-mirrored-carriers` |

What fresh mixes still get wrong is counted under [K16](../K16.md).
