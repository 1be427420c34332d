# wires-5: Behind a remote mirror, a public NAT read as 100% loss

State: fixed.

Found by a model tester. Outside traffic was looked for in the mirror's wrapping, and not in what it held.

**Fix.** Where nothing in a frame crosses between sites, its innermost packet is noted, and so is any wrapping but a mirror's.

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`.
