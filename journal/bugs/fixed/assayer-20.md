# assayer-20: a tap that goes blind beside another carrier's copies gets good clocks accused

State: fixed.

A model tester found it.

- **Severity:** low. An untrue warning. Rows are right.
- **Promise:** P74.
- **Shows:** every packet goes over Red (10 ms) and Blue (100 ms), and the far router passes only the first copy to the edge. The far tap on Red is silent for 10 s. `analyze` warns that both directions are degraded, since packets arrive 90 ms sooner than they can, and names the site's clocks. No row is degraded.
- **Cause:** not traced in full. Blue's copy at the hand-off seems to be paired with Red's earlier one at the edge, as a witness of the clocks. `drop_early_witnesses` (src/match/rows/timing.cpp) allows for a blind tap only if at most a fifth of a hop's witnesses are early.

**Test.** `tests/finds/clocks/blind_tap_beside_copies_accuses_no_clock.py`.

**Fix.** The cause was as read. An early witness is left out if a hand-off was blind as it arrived, and the source sent it by two. The second's own packets lose their delay in that case too, where the tap's return fell between the two copies.

**Rejected.** Leaving out every early witness beside a blind tap would hide a wrong clock wherever a standby is silent.
