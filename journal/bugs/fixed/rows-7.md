# rows-7: A firewall's resets got a healthy tap blamed, and hid other loss

State: fixed.

A model tester found it, through a cluster. Resets bear a known host's address, and several hosts were proof. See [rows-10](rows-10.md).

**Test.** `OtherTraffic.AFirewallsResetsHideNoLoss`.
