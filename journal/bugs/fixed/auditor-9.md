# auditor-9: an outage that outlasted its maintenance window counted as available

State: fixed.

A model tester found it, on real processes. A carrier overran its window while the sender was backing off. The line was `met` at 100%, beside 1.82 outage minutes.

**Cause.** The window's seconds are cut out of time, so the silence after it took the state of the good second before it.

**Fix.** The scan keeps the states of the seconds that it leaves out. If the path is down as a window ends, the time until its next delivery is suspect, as after any failed second.

**Not taken.** Calling every silence after a window unknown would make a healthy thin path `inconclusive`. Taking the time from the incidents would miss a silence of over 120 s.

**Test.** `Exclusions.TheSilenceAfterOneIsSuspectIfThePathWasDownAtItsEnd`.
