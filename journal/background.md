# background: A VPN user at the far site makes some real loss `inconclusive`

State: open.

The project's own mixes found it, once they had an ordinary background: 29 of 1,500 passed only without it. 27 needed the VPN, and 2 the browsing.

**Cause.** Flows of which nothing matches seem to be in a tunnel if encrypted frames are enough to carry them, and then so does any other packet whose flow has no match.
Those flows may be a traceroute, a subnet that moved, or behind a NAT.

**Fixed: 7 of the 29.** The frames must be enough for the missing witnesses too, and not only for the samples. And where strangers or a NAT account
for three quarters of those flows' packets, the tunnel does not hide the packets of a proved outage.

**Wrong guess.** Leaving out an outage's edges as well, once half were accounted for, mended 10. But it gave a false loss in 1 of 90 networks that had a real tunnel beside a NAT.
The rule as it stands gave no new one in 260.

**Open.** In most of the rest the VPN has about as many frames as packets are missing.

**Tests.** In `tests/system/mended_mixes/decided`: `a-vpn-too-thin-for-the-witnesses` and `an-outage-beside-a-nat-and-a-vpn`. Open: `tests/known/mixes/background-*`.
