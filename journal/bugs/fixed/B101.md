# B101: `verify` does not show that an export left no row out

State: fixed.

The project's own reading found it: see [K60](../K60.md) and [recheck-1](recheck-1.md).

**Shows.** Take the one lossy second out of ten exported rows, and the other nine verify.

**Cause.** An export does not say which rows were asked for, and evidence hides other paths' sheets behind bare hashes. `verify` claims only that the rows given match. A sum or a report does cover its whole period, so those are the evidence to hand over.

**Fix.** The rows themselves show which series they are of, so no header is needed. `verify` works out every row of the same paths, segments, probes and flows between the export's first time and its last. It prints `INCOMPLETE` and lists those that are missing, or says that none is. With an evidence file, which may hide sheets, it never says that none is.

**Rejected.** Exit status 1, which the expected failure had asked for. A ranking, or a true selection of lossy rows, is the same file as one that was thinned to deceive, and `verify` promises to prove those.

**Cost.** The rows are worked out twice.

**Limits.** A whole series that is left out, or rows beyond the export's ends, are a narrower export. For sheets that 0.5.0 could have written there is no fix: `Evidence.CannotShowWhetherAHiddenSheetWasAnotherPathsOrItsOwn`.

**Test.** `tests/system/test_left_out.py`, and `Auditing.RowsThatAreLeftOutAreFoundAmongEveryKind`.
