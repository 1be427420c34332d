# wires-3: IPsec that carries whole subnets was 100% lost in `ingress`

State: fixed.

Found by a model tester. The tunnelled subnet passed for one that had moved, so its decrypted packets were set aside as answers.

**Fix.** A tunnel's strangers, like translated ones, show that a subnet's missing packets come out again.

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`.
