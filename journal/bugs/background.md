# background: A VPN user at the far site makes some real loss `inconclusive`

State: open.

The project's own mixes found it, once they had an ordinary background: 29 of 1,500 passed only without it. 27 needed the VPN, and 2 the browsing.

**Cause.** Flows of which nothing matches seem to be in a tunnel if encrypted frames are enough to carry them, and then so does any other packet whose flow has no match.
Those flows may be a traceroute, a subnet that moved, or behind a NAT.

**Fixed: 7 of the 29.** The frames must be enough for the missing witnesses too, and not only for the samples. And where strangers or a NAT account
for three quarters of those flows' packets, the tunnel does not hide the packets of a proved outage.

**Wrong guess.** Leaving out an outage's edges as well, once half were accounted for, mended 10. But it gave a false loss in 1 of 90 networks that had a real tunnel beside a NAT.
The rule as it stands gave no new one in 260.

**Fixed: 7 more of 26**, in 2,500 fresh mixes. One encrypted frame counted as a surge that explained four missing packets, and now explains one. A traceroute's flows no longer count as singled out.

**Open.** Of the other 19, in 10 two or three packets go missing just as two encrypted frames come, which a short failover into a tunnel would also give. In 5, a bit that stands for
heavy browsing is hit by chance, for a subnet with one flow. In 4, the VPN has about as many frames as packets are missing.

**Failed attempts.** Judging the ordinary loss by 4 s more mended 3. Asking that a bit be set as often as its flow asks mended 1. Each risks false loss, and neither was kept.

The open mix 7001338 needs both its VPN and its traceroute, and not its browsing. Sampling passes over whole flows of the traceroute, one for each port.
Their witnesses carry no hop limit, so they count as flows that a tunnel singles out.

**Failed attempt on that mix.** Witnesses to the traceroute's ports were left out, on a host to which a sample may have expired. Seeds of that mix with a wrong row fell from 32 of 60 to 4.
Of 397 fresh mixes, one was mended and none got worse. But of 240 networks with a traceroute and a real public tunnel or NAT, 9 that had false loss got 1 to 16 more such rows.
Asking that some of the traceroute arrive changed nothing. Those 9 have false loss without their traceroute too, so its witnesses had helped by chance. It was not kept.

**Tests.** In `tests/system/mended_mixes/decided`: `a-vpn-too-thin-for-the-witnesses` and `an-outage-beside-a-nat-and-a-vpn`. Beside them: `one-vpn-frame-is-no-detour` and `a-traceroute-beside-a-vpn`. Open: `tests/known/mixes/background-*`.
