# wires-9: A tunnel that carries internet traffic between sites was 100% lost in `ingress`

State: fixed.

Found by a model tester. It ends before the edge, and what comes out is on no lane, so nothing was a stranger.

**Fix.** A tunnel that the last stage sees in neither direction is `inconclusive`, if six of its packets reached the hand-off or its other direction comes back.

**Cost.** So is a one-way tunnel that is wholly lost within the site. The captures are the same.

**Failed attempt.** Excusing even one such packet hid ordinary loss in 3 of 102 random networks. So a one-way tunnel with under six samples in 5 s is still lost.

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`.
