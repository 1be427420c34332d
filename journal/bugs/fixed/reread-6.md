# reread-6: as cut-off probes returned, a busy second had no row and was not named

State: fixed.

A model tester found it, on real processes. It lasted 0.2 to 0.7 s, for seconds that were 3 or 4 s old.

**Cause.** The second had been judged, with no rows, before its own records came. When they did, it was no longer named as awaited. Such drafts were made again for a reader
only once the loss wait was over.

**Fix.** A draft with a silent direction is made again at any age, if input for its own second has come since.

**Test.** `Silences.ABusySecondIsShownOrNamedWhileProbesReturn`.
