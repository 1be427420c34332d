# desk-8: After a written-off backup turned up, `verify` called a sound chain broken

State: fixed.

Found by a model tester. **Cause.** A gap counted as written off only if it began at a write-off's first height, and blocks that turn up fill its lower part.

**Fix.** Any gap within written-off heights is accepted. No later hash commits to the blocks that turned up, so `verify` lists the last of them among the blocks that the chains end in.

**Test.** `test_a_backup_that_turns_up_after_a_recover_is_verified_with_the_rest`.
