# thatcher-9: while the faster carrier's far probe is off, perfect clocks are disputed and the path has no delay

State: fixed as far as the blame goes.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Good delays are null, and a true source is blamed. 0.7.0 does the same, and so does a cluster.
- **Promise:** P42, P71, P74. One ordinary fault.
- **Shows:** every packet takes Red, in 10 ms, and Blue, in 40 ms, and the far router passes on the first copy. While Red's far probe is off, every delay of the path is null, even `end_to_end` between two healthy edges. The warning names the clocks of Blue's hand-off and the edge. If the tap is merely silent, the rows are right.
- **Cause:** Blue's copy at the hand-off is paired with Red's earlier one at the edge, and so seems to arrive 30 ms before it left. The fix for assayer-20 holds for a silent tap, and not for a probe that is off. `arrived_unseen` (src/clock/hops.cpp) leaves out a hop sample if another hand-off was unhealthy, and a probe that is off has no header to say so.

**Traced.** `arrived_unseen` (src/clock/hops.cpp) leaves out a hop's samples beside a hand-off that says it is blind, and a probe that is off says nothing.

**Not built.** Leaving them out beside an absent probe too would hide a hand-off whose clock is late, for as long as any standby probe is off or behind. With one-way traffic, a site's own samples are the same in both cases. Null delays are the safer error. Only the source's records tell the two apart, and the check within a site does not read them.

**Failed attempt.** A hand-off with no header counted as blind, and the script passed. But with a standby off, a hand-off whose source was 30 ms ahead was no longer caught: a delay of 10 ms read as 39.9 ms, within 12 µs. It was not kept. Hop samples do not say whether the source sent a packet by two carriers, which is what tells the two apart.

**Test.** `tests/finds/clocks/absent_hand_off_accuses_no_clock.py`.

**Fix.** The delays stay null, since two truths fit. But the warning names the hand-off that is off, and no clock (`match/notices/absent_handoffs.h`). The script now accepts that.
