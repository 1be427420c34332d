# upkeep-8: Batches under a site name that never came into force blocked a spool

State: fixed.

Found by a model tester. A probe had run with its site misspelt. Its rows stayed provisional, and later backlogs queued behind those batches.

**Cause.** Collectors refused a batch unless some version had its probe at its site. A batch never changes, so that refusal never ended.

**Fix.** A listed probe's batch is saved whatever site it names. Verdicts already read one with another site as `settings_differ`, and ignore its records. Input is kept by the sites at which its probe is listed, and no longer by the one that it names.

**Test.** `Keeping.BatchesUnderASiteThatNoVersionHasAreSavedAndReadAsUnknown`.
