# K35: A bursty tap could be blind for about a second unnoticed, which read as loss

State: fixed.

Found in the project's own runs. With 50 packets every 300 ms, a tap that missed one burst or three called them lost.

**Cause.** A short pause excused a silence eight times as long, however many pauses had shown the real rhythm. The factor is there for a TCP timeout after a few pauses.

**Fix.** After six pauses of about the usual length, a silence of twice that length is suspect at a tap that sees one direction. One that sees enough of both is caught
by what it misses on the way out ([retry-10](retry-10.md), [second-2](second-2.md)).

**Considered.** A rule in the matcher, for many packets missing while the far tap has no frame at all. Headers count frames by the slot, which is too coarse for one burst.

**Cost.** An outage of a few bursts, at a tap that sees nothing else, is unknown, as it is at a steady tap. Both give the same capture. So do a blind spell and a timeout within a tap's
first six pauses, or in under 300 ms, and there the row says lost ([K106](../K106.md)).

**Tests.** `test_a_bursty_tap_that_is_briefly_blind_makes_no_loss`. `Silence.OfASecondIsSuspectOnABurstyTapOnlyAfterManyBurstsOneWayButALongerOneIs` replaces a test that asserted the fault.
