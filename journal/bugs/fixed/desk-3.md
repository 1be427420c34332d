# desk-3: Across a renaming, answers under the old name, and the stream under either, silently lacked the other name's time

State: fixed.

A model tester found it. A report for the old name had no loss, and a follower of it went quiet for good.

**Cause.** Names were followed only backwards in time, and neither the stream nor the evidence looked at them.

**Fix.** They are followed both ways. Reports and incidents take in all of them. Rows, the stream and evidence name the others in `unavailable`.

**Test.** `test_a_follower_is_told_that_its_site_was_renamed_and_syncs_its_rows_before_its_cursor`.
