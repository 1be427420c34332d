# trailing-copies: Late copies with an unchanged hop limit, on thin lanes or beside another fault

State: open.

The project's own mixes found it, once the emulator could make such copies: add a `[[tap]]` with `doubled = true` and `most_copy_gap_ms` of 3, 10 or 50.
Of 401 such mixes, 77 have a wrong row, and in 63 of them the copies keep their hop limit. Up to 10 ms the rows are mostly double counts, a copy that
stands in for a lost twin, or an untrue `identical_packets`. At 50 ms there is false loss too.

**Cause, as far as it was traced.** A thin lane has too few packets to show the habit, and where both ends double, repeats do not arrive once.
A far tap's trailing copies are not taken for a habit, since two carriers make the same. [rows-1](rows-1.md) has what was done.
