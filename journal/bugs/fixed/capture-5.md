# capture-5: XDP on a veth drops frames unseen

State: fixed.

A model tester found it. Bursts of mirrored TCP gave 5 to 9% false loss.

**Cause.** XDP gives a veth a short receive ring, whose overflows count only in the peer's `tx_dropped`.

**Fix.** That counter is one of the port's drop counters, under AF_PACKET too. If the peer cannot be asked, XDP is not used.

**Test.** `Xdp.WhatOnlyAVethsPeerCountsIsADropToo`. Earlier senders tried again when the ring was full.

**Cost.** One more question to the kernel at each check of a veth. Such bursts are now `capture_drops`, which `--no-xdp` avoids.
