# rates-5: under overload, torn datagrams of a watch were delivered

State: fixed.

Found by a model tester. Rows had up to 49 of 50 datagrams delivered, where 40 arrived whole.

**Cause.** Thinning kept a watch's records, but dropped their notes of missing fragments at the rate of unwatched flows.

**Fix.** A note stays exactly as long as its record, and the budget charges it to that record.

**Cost.** None but the bytes of those notes.

**Test.** `Shedding.ATornDatagramsNoteStaysAsLongAsItsRecord`.
