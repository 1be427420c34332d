# farrier-5: with no edge at the source, a copy that leaves 30 ms late is a second packet in `end_to_end`

State: fixed.

A model tester found it.

- **Severity:** medium. False loss and a double count, with no fault at any tap. `wan` is right. It is no regression of the latest fixes.
- **Promise:** P1, P58.
- **Shows:** every packet takes Red and Blue, and Blue's copy leaves 30 ms later. `end_to_end` counts 2,000 for 1,000 packets, and loses the 92 that Blue dropped and Red delivered. At 15 ms it is right.
- **Cause:** not traced. Sightings over 20 ms apart probably count as twins, and only `wan` asks whether they are queued copies ([assayer-17](assayer-17.md)).

The same tester's fuzzing also gave false loss in `ingress`, with such a queue, a near probe that is off, and a far edge that sees only the first copy. `test_copies_beside_blind_taps.py` plays that.

**Fix.** With no edge, a sighting at a hand-off that has not yet had its copy of the bytes is a repeat in `end_to_end`.

**Test.** `test_with_no_edge_a_copy_that_waits_at_the_source_is_no_second_packet`.
