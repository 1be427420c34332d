# screens-2: no traffic is shown as "not known" while an unrelated probe is down

State: fixed.

A model tester found it, and read the cause in the code.

One ordinary fault. P132, P35.
- **Trigger.** Kill south-h1. Point at east → west, which has no traffic and healthy probes.
- **Expected.** "no samples", as its own page and Flows say.
- **Got.** "not known: the answer does not cover everything", at every length, live or held.
- **Corrections.** One dead probe is enough. An omission's `times` are ignored too: on the pages of a thin path from south and of its flow, 7 idle and final seconds before the death are drawn as unknown.
- **Cause.** `data/absence.ts:52` and `:68`. `Omission` in `data/api.ts` has neither `lanes` nor `times`.
- **Rule.** An omission touches only the lanes and times that it names.

**Fix.** An omission counts only for its own lanes and times.

**Test.** `tests/system/test_console_coverage.py`, and the script screens-2.
