# lockman-10: with identical packets, recent seconds of a leg are missing, and nothing is named

State: fixed.

A model tester found it.

- **Severity:** medium to low: a live answer gives traffic as none, in plain use. 0.7.0 has it too.
- **Promise:** P34, P108, P279. It is a variation of [chaos-4](chaos-4.md) and [courier-8](courier-8.md).
- **Shows:** a site with a `via` sends identical packets straight to another, ten a second. Nothing fails. About 70% of the answers for the last 8 s of `leg` have an empty `unavailable`, yet have no row for a second that ended 2 to 5 s before, and that later turns final with traffic. Its `wan` may be final already. With numbered packets no answer does.
- **Cause:** identical packets that go on for seconds are one burst, whose legs wait for the `wan` of all its seconds. Meanwhile `senders_of` (src/match/legs/steps.cpp) let one pending packet stand for the burst, and put it in the burst's first second. So later seconds had no packet, and no row.

**Fix.** Each second that `wan` has yet to judge gets a pending packet of its own, and those that it has judged keep its rulings. No final row changes. Answers that lacked a second went from 166 of 220 to 0 of 222.

**Wrong guess.** That the worker had no draft. It had one, with no entry.

**Test.** `ProvisionalLegs.EachSecondOfIdenticalPacketsHasARowWhileLaterOnesAreAwaited`, and the script lockman-10.
