# ledger-3: time in which two streams had ended and were retired turned final as no traffic

State: fixed.

A model tester found it, on real processes. A report gave 82% coverage where 39% was right.

**Cause.** A probe's term ([history-4](history-4.md)) ended with any input, a live stream as much as a file.

**Fix.** A stream's end counts as a probe that is off. It ends the term only while all input has ended, so that a finished measurement is not named for ever. A run
that got no frame is no file. Telling it by its lack of a gap also caught a file that began where the last one ended, so its folder's first report decides. The simulation's reference now allows no other end of a term.

**Test.** `Silences.TimeAfterStreamsHaveEndedIsNamedUntilItGetsBlindRows`.
