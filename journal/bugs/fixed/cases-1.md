# cases-1: a NAT that changes IP IDs gave false loss in busy flows

State: fixed.

Found by a model tester. 6 to 12 of about 11,800 samples were lost, though none was dropped.

**Cause.** Both taps keep such a datagram only by chance. The ledger took those pairs from its whole window, and gave their flows a match. `excuse_proxied`, which takes them as signs of new IDs, read strangers only from the judged second on.
So a flow whose only pair came earlier had an alibi and no sign.

**Fix.** Both read the same slots.

**Cost.** Strangers are listed for the whole window when a sampled datagram is missing.

**Test.** `test_calls_through_a_nat_that_changes_ip_ids_are_not_lost`.

**Wrong guess.** Pairs of witnesses were blamed first. Filing their strangers under the near name changed no count.
