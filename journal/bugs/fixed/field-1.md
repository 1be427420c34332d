# field-1: A tap that sees only connections' first packets read as an outage

State: fixed.

A model tester found it, with `analyze` and a cluster: 518 of 603 packets lost where none was.

**Cause.** A stranger was a sign only if its flow or host was seen again, and a flow that was seen no more, or hardly, was taken to have moved.

**Fix.** If the far stage lacks packets of its own hosts, and loss singles out flows in a like share, the missing packets of flows that it sees no more are `inconclusive`
(`excuse_unseen_flows`). That also covers a bundle with one link unmirrored. And traffic is taken to have moved only if enough else crosses.
The cost is that real loss of whole flows is `inconclusive` while the far site sends about as much past its tap.

**Wrong guess.** Counting all such flows let a subnet that had moved hide other loss, in 2 of 1,200 mixes. Only those count whose subnet still gets packets.

**Tests.** `UnseenFlows.*`.
