# lanes-21: A few video calls hid 40% of a cut-off subnet's loss

State: fixed.

Found by a model tester. The fix of [wires-10](wires-10.md) caused it: any UDP between two outside addresses and high ports counted as a tunnel.

**Fix.** The ports of the usual conferencing services do not.

**Left.** Calls and games on other ports still do, as a VPN does ([K30](../K30.md)). Counting only equal ports would give false loss for an SD-WAN behind a NAT.

**Tried, and not kept.** Answered UDP on any port counted as a call, as it does on the conferencing ports ([taps-7](taps-7.md)). At 1 in 1, and alike at 1 in 16:

| Truth | Before | With it |
|---|---|---|
| A subnet loses 250 packets beside someone's call | 0 lost | 190 lost |
| An SD-WAN with a keepalive each second carries a one-way flow of 1,250 | 0 lost | 950 falsely lost |
| The sites' own call is translated | `inconclusive` | `address_moved`, which is untrue |
| The same, and its other half comes home past no tap | 0 lost | 950 falsely lost |

Asking for RTP both ways would spare the SD-WAN, but not the last two, which are RTP. So it was not built. Only the payload tells the last from a stream that is cut off beside a call, and a batch has no hash of that alone.

**Tests.** `BlindSpots.ACallBetweenOutsideAddressesIsNoTunnel`, `test_a_translated_call_of_the_sites_own_is_not_loss`. Open: `test_lanes_21_a_call_on_an_unusual_port_hides_no_loss_of_a_subnet_that_is_cut_off`.
