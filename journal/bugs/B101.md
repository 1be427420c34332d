# B101: `verify` does not show that an export left no row out

State: open.

The project's own reading found it: see [K60](K60.md) and [recheck-1](recheck-1.md).

**Shows.** Take the one lossy second out of ten exported rows, and the other nine verify.

**Cause.** An export does not say which rows were asked for, and evidence hides other paths' sheets behind bare hashes. `verify` claims only that the rows given match. A sum or a report does cover its whole period, so those are the evidence to hand over.

**Why it stays.** It needs a header in every export, which is a new format. For sheets that 0.5.0 could have written there is no fix: `Evidence.CannotShowWhetherAHiddenSheetWasAnotherPathsOrItsOwn`.

**Test.** `test_b101_verify_notices_a_row_that_was_left_out`, in `tests/known/test_open_reports.py`.
