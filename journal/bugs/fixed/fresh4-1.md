# fresh4-1: one frame that the probe's host sends into its VXLAN mirror makes a later stop of the mirror false loss

State: fixed.

A model tester found it. It is left of [lanes-18](lanes-18.md), on live probes. After one router solicitation in the tunnel, a stop of 10 s gave 1,721 false losses.

**Cause.** `Way::is_answered` held for good, and a link-local multicast counted as an answer, so the mirror passed for a tunnel.

**Fix.** Multicast and broadcast answer nothing, except routers' hellos. A tunnel that is already a feed takes a hello, a packet between sites, or eight others.
An answer lapses at the first arrival 10 minutes after it, so a probe that has run for long judges as one that has just started. What the host sends into a feed does not vouch for the tap.

**Cost.** An outage is unknown at a tunnel that ends on the probe's host and has carried only arrivals for 10 minutes, as it already was after a restart.
A host that sends eight unicast packets into its mirror is still taken for a tunnel's end, for 10 minutes.

**Tests.** `BlindSpots.WhatAHostSaysOnAnyLinkDoesNotAnswerItsMirror`, `AFewStrayPacketsDoNotAnswerAMirrorAndATunnelsOwnDo` and `AnAnswerDoesNotHoldForGood`.
The tester's script was not at hand. A like one, with live probes in network namespaces and solicitations as the probe starts, gave 1,478 false losses before the fix and none after. It found all real losses both times.
