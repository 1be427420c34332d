# upkeep-9: `add-collector` confirmed an address at which nothing listened

State: fixed.

Found by a model tester. Two such commands succeeded, and then no second turned final.

**Cause.** The reply was made in the turn of the loop that changed the address, before the peer counted as out of reach.

**Fix.** It is made one turn later.

**Test.** `test_a_members_new_address_is_not_confirmed_while_it_does_not_listen_there`.
