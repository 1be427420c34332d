# fresh4-1: one frame that the probe's host sends into its VXLAN mirror makes a later stop of the mirror false loss

State: open.

A model tester found it. It is left of [lanes-18](lanes-18.md), on live probes. After one router solicitation in the tunnel, a stop of 10 s gave 1,721 false losses.

**Cause.** `Way::is_answered` holds for good, and a link-local multicast counts as an answer, so the mirror passes for a tunnel.

No fix has been tried, and it has no test yet.
