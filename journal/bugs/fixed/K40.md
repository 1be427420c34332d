# K40: In a file or stream, a free clock that steps where few packets are sampled gives wrong seconds or counts

State: fixed.

**Found** in the project's own runs, up to 0.5.0.

**How it showed.** Of 200 mixes at 2.5 sampled packets a second, each given a step of 60 or 1,500 ms, 21 had a wrong row: missing or extra rows,
double counts, and `clock_step` long after the step.

**Cause.** `analyze` placed captures by sampled packets alone, and then guessed from the handful on one side of the step. The files held 16 times as many.

**Fix.** If a capture with no declared clock has under 50 landmarks a second, all are surveyed again with every packet. None of the 200 is wrong.
Those with a path short of its goals went from 9 to 7. Two of the 7 are new, and count a few copies in `sent`.

**Cost.** One more reading of the files, in that case only.

**Left.** A capture that truly holds only a few packets a second gains nothing. A stream is placed by when its frames arrive, and not by this code. We ran no streams here.

**Tests.** `k40-*` in `tests/system/mended_mixes`.
