# seed-83202435: `recover` beside a probe that had just started gave blind rows to time before the probes began

State: fixed.

`mixed` seed 83202435 found it. It came with the fix for [steward-1](steward-1.md).

**Cause.** A probe's status is heard before its first report is saved. `recover` took the missing report for a lost ledger, and moved every probe's term back to the first final second.

**Fix.** A missing opening counts only if the probe no longer owes the first 2 s of its folder, or if every probe's is missing.

**Not taken.** Asking that most probes lack theirs. That misses a real loss in which half of the probes have new folders.

**Test.** `Recovery.AnOpeningThatIsOnItsWayAddsNoRows`.
