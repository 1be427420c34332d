# farrier-5: with no edge at the source, a copy that leaves 30 ms late is a second packet in `end_to_end`

State: open. No fix has been tried.

A model tester found it.

- **Severity:** medium. False loss and a double count, with no fault at any tap. `wan` is right. It is no regression of the latest fixes.
- **Promise:** P1, P58.
- **Shows:** every packet takes Red and Blue, and Blue's copy leaves 30 ms later. `end_to_end` counts 2,000 for 1,000 packets, and loses the 92 that Blue dropped and Red delivered. At 15 ms it is right.
- **Cause:** not traced. Sightings over 20 ms apart probably count as twins, and only `wan` asks whether they are queued copies ([assayer-17](assayer-17.md)).

The same tester's fuzzing also gave false loss in `ingress`, with such a queue, a near probe that is off, and a far edge that sees only the first copy. That has no test.

**Test.** `test_farrier_5_*` in `tests/known/test_queued_copies.py`.
