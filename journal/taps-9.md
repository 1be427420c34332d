# taps-9: A few packets from a third site hide some loss of a tap's only connection

State: open.

Found by a model tester. It is the cost of [lanes-15](lanes-15.md). That stays, since the old bug was false loss. The probe would have to doubt a silence for some lanes only, which a header cannot say.

**Test.** `test_taps_9_a_third_sites_few_packets_hide_no_loss_before_a_timeout`.
