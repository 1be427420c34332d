# rows-11: loss from congestion by downloads was hidden

State: fixed.

A model tester found it. Downloads filled a link for 2 s, and all 150 losses meanwhile were `inconclusive`.

**Cause.** As [rows-3](rows-3.md). Any surge of outside frames passed for a failover, if a bit or one VPN frame tied it to the packets, or if it was as large as the loss.

**Fix.** A NAT must surge at the missing packets' own ends. A tunnel takes whole flows, so its surge excuses nothing if the flows that lose packets go on
arriving in the midst of it. That also finds the loss beside an encrypted surge. The old rule compared totals, and so missed a small failover beside heavy browsing.

**Cost.** A device that spreads one flow's packets over the plain way and a tunnel, just for a while, now reads as loss.

**Tests.** `BesideTheInternet.DownloadsThatFillTheLinkHideNoneOfTheLossThatTheyCause`, `AFailoverOntoANatIsNotLossThoughBrowsingDwarfsIt`.
