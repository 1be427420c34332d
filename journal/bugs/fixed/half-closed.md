# half-closed: IPFIX skipped rows for a receiver that shut its own side at once

State: fixed.

A model tester read it in the code. Such a receiver passed for one that had read all and left, so after a reset the last 3 s were not sent again.

**Fix.** One that has taken rows since it shut its side has not left. No cost.

**Test.** `test_so_it_does_for_one_that_shut_its_own_side_at_once`.
