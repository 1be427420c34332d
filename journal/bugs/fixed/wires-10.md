# wires-10: A steady tunnel between public addresses on an unlisted UDP port was 100% loss

State: fixed.

Found by a model tester. Only ports 1194, 4500 and 51820 counted as encrypted.

**Fix.** So does any UDP with neither end at a site and no well-known port, but for routers' hellos and the tunnels that are opened.

**Cost.** Calls and games seen beyond a public NAT weigh like a VPN user's traffic.

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`.
