# drayman-3: after a restore, `verify` refuses a carrier's true report for a period that was not lost (REGRESSION since 0.7.0)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high: a genuine report reads as altered, for good. 0.7.0 proves it.
- **Promise:** P269. It takes a restore whose hole begins within about two hours after the period, or three after a whole day or month. So a backup just after the month's end will do.
- **Shows:** the backup holds the whole period, and every line is as before. `verify` exits 1: "unavailable is blank, but the evidence lacks some of the period". The report of all carriers passes.
- **Cause:** `Claims::findings` (src/reports/proof/claims.cpp) takes any `lost` or `unwatched` note for a gap in the period. A carrier's report also has the notes of its incidents, which cover the finder's context around the period (`IncidentFinder::find`).

**Test.** `tests/finds/proofs/true_report_after_a_restore.py`.

**Fix.** Only a note whose seconds lie in the period counts as a gap in it.
