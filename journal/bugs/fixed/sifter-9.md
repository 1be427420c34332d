# sifter-9: a receiver that narrows a group from all senders to one shows the others as lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: false loss. 6e212035 fails too.
- **Promise:** P1, P197.
- **Shows:** a host changes from excluding none to including one sender. The other's 900 packets are lost. A router that prunes all sources and keeps one has 750.
- **Cause:** only a sender that a message names is ever refused (src/probe/seal/group_memory.cpp).

**Fix.** A probe knows each sender that it has seen arrive. A change to a list of sources, or a leave for all, refuses those that it does not name.

**Test.** `tests/finds/multicast/receiver_narrows_its_senders.py`.

A sender that begins later is refused too: the tap lists one refusal for all that the hosts did not name (`test_a_sender_that_begins_after_the_hosts_chose_another_is_lost_only_if_it_is_wanted`).

**Second fix.** By [the rule of owed copies](../../owed-copies.md), a sender that no standing join covers, and that never arrived, is `never_joined`. That needs no refusal to be kept. The test is in `test_owed_copies.py`.
