# wires-8: Flows that failed over into a tunnel got a healthy tap blamed, and hid other loss

State: fixed.

Found by a model tester. For 6 s a tenth of the flows took IPsec between edge and hand-off. 257 rows named the hand-offs, and 234 of 559 losses were unknown.

**Cause.** The hand-off saw those flows before and after, so their packets counted as misses in flows that it sees.

**Fix.** A leak spares most packets of the flows that it hits. `Absence` asks whether those flows had none pass meanwhile, though they do at other times. Then no tap is named, and if as many disguised packets
are missing, none is suspected. The script now hides 0 losses. 500 mixes with a leak gave the same results before and after.

**Wrong guess.** Asking only the hop samples and the signs left 126 hidden, at the spell's edges. The lane's own strangers show it sooner.

**Public addresses.** Such a tunnel leaves no missing packets, and other loss was `inconclusive` for the spell. Counting encrypted frames as the disguised packets mended that, but gave false loss ([fresh4-4](fresh4-4.md)), and was undone.
The near stage is now asked. It would have seen what the far hand-off merely missed, so if it lacks all of those packets too, no tap is suspected.

In 80 captures that crossed the tunnel with five kinds of leak and four of `ingress` loss, at 1 in 1 and 1 in 16, there was no false loss. Those with no leak had 329 losses found, against 212.
It takes seven samples of the tunnel's flows, so a thin sampled lane gains nothing.

**Tests.** `test_flows_that_take_a_tunnel_for_a_while_get_no_tap_blamed`, `test_flows_that_take_a_public_tunnel_for_a_while_hide_no_loss_of_others`, `test_flows_that_only_the_far_handoff_lacks_for_a_while_are_not_lost_in_the_wan`.
