# auditor-4: a minute's blindness in two hours gave a thin sampled path 88.7% coverage

State: fixed.

A model tester found it, on real processes. The line was `inconclusive`, where the same traffic at 1 in 1 was `met` with 99.15%.

**Cause.** Blind seconds were divided by the seconds that had a row. Every blind second has one, but a sighted second only if it had a sample.

**Fix.** They are divided by all of the time that availability counts.

**Test.** `SlaReport.WeighsAThinPathsBlindSecondsAgainstAllOfItsTime`.
