# desk-10: A follower skipped rows after its machine lost power

State: fixed.

A model tester found it with `paths --follow --cursor-file place >> rows`: 12 s of rows were in no output.

**Cause.** The cursor was synced, and the rows before it were only flushed.

**Fix.** Standard output is synced before the cursor is saved. It costs a sync for each page.

**Test.** `test_a_follower_is_told_that_its_site_was_renamed_and_syncs_its_rows_before_its_cursor`.
