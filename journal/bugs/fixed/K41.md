# K41: False loss beside a step, where a doubling tap steps back or a tap leaks

State: fixed.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** We made 300 mixes with a step: half with a tap that makes two or three frames and steps back, half with a leak near the step.

- No doubling tap gave a false loss. One gave a variation of 301 ms, with a bound of 262, for a true 2 ms. Two searches had found one step back of 300 ms. The one with more
  evidence won, but it allows for only 100 ms of overlap, and had the size wrong. The larger size now stands. `k41-long-step-back` in `tests/system/mended_mixes` shows it.
- Three leaks gave a false loss, all at a site with no edge. Each does so too with the step taken out, and with every clock declared. So this is [K17](K17.md), and we changed nothing in the clocks for it. In the test's mix the lane has no stranger at all, so K17's fixes do not reach it.

**Failed attempts.** Suspecting a tap on a single stranger ([K18](K18.md)) changed nothing here. The lane to the third site does show the leak, and a trial that read it mended this mix.
[K17](K17.md) says why that was not kept.

**Test.** `k41-leak-beside-a-step` in `tests/known/test_clocks.py`.

**End.** [Notices](../../notices.md) mend the leak. The mix is in `mended_mixes`.
