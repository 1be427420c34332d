# K44: `analyze` places a site with one-way traffic by a guess of 20 ms, which may fall on its slower carrier

State: fixed, by stating the error.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** Of 120 mixes with one-way traffic, a free site, and one carrier slower by 150 to 600 ms, 19 had rows in the wrong seconds. One more is refused, before and after.

**Cause.** Every capture that nothing tied was guessed in one pass, so a site's captures could contradict their own hops. And the first guess stood, even where another carrier's packets then arrived before they left.

**Fix.** One capture is guessed at a time, a hand-off if there is one. The captures that it ties are tried out, and if any of their packets would arrive before they left, the guess moves to give the fastest 20 ms.
10 of the 120 are still wrong, all among the first 19. Tests: `k44-*` in `tests/system/mended_mixes`.

**Cost.** Each guess compares the waiting captures again.

**What failed.** Placing the rest for good and then moving them all made 29 wrong. An edge followed the fast carrier's packets rather than its hop, so nothing seemed to arrive early.

**Two more causes.** A packet that took both carriers was compared with whichever arrival was charted first, and now it is the faster. And an edge that was tied to one hand-off took the other carrier's
one-way packets for a step, so its hops alone now place it. Of 120 new mixes, 16 were wrong and 7 are.

**Rows say so.** Every row from a capture whose place rests on the guess now has the reason `clock_uncertain`: `test_a_row_whose_second_is_a_guess_says_so`.

**Still guessed wrongly.**

| Mixes | Why |
|---|---|
| 3 | The site has no edge. Nothing ties its slow hand-off to the fast one, so the delay passes for the clock's error, as in `SecondTruth.AFreeClockFarFromTheAxisMakesATimelyPacketLookLate`. |
| 4 | Packets take both carriers, so an edge has each twice and no landmark. We think that its gaps could tie the two hand-offs, but did not build that. |

**The error is stated.** Such rows have `time_error_ms`: the loss wait for each guess between the capture and a sure clock. The checker allows that probe's packets only as much of it as the guess truly missed by, and
`--strict-seconds` still holds the mended mixes to 250 ms. We did not take loss away from guessed captures: every one-way pair of files with no clock would have shown none.

**Mix 7709760 of K16** had no guess in it. Two hand-offs were placed tens of milliseconds apart, and the fastest packet of one set the earliest arrival for both. So the other's packets
that were due in a blind spell were lost: 13 rows, and now none. Each probe has its own fastest packet now, which took the loss found in that mix from 79.0 to 78.0%, false loss included.

**Tests.** `k44-*` in `tests/system/mended_mixes/guessed`, and `k16-false-loss-7709760` beside it.
