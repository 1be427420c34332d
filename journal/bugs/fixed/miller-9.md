# miller-9: a heartbeat with 0.3 ms of jitter still gets its neighbours' delay

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a wrong delay, and a false loss. No regression: it is [porter-4](porter-4.md) with more jitter.
- **Promise:** P7, P12, P69. Plain use.
- **Shows:** 9 of 10 rows say about 30 ms for 10, and one beat is lost. The sender's rhythm varies by 2 ms, so the captures do tell.
- **Cause:** `better_fit_than` (src/match/fate/twins/rhythm.cpp) wants the true fit's whole width to be under a quarter of the false fit's median step, which here is about 0.14 ms.

**Test.** `tests/finds/copies/heartbeat_with_jitter.py`.

**Fix.** In a stream of 48 packets or more, the two fits are compared by one measure, the median step between neighbouring delays. The other route must be four times as good.

**Failed attempt.** The first version did so from 16 packets on, and asked only twice as good a fit from 128. In 400 fresh mixes, three then had delays outside their bound, and one a false loss. One of them is in `tests/system/mended_mixes`.

**Cost.** None.
