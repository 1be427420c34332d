# proofer-5: An outage after a failover that no tap saw is in no row of `wan`

State: fixed.

Found by a model tester. Blue dropped 352 packets, and had no row. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** A missing packet that left by no hand-off of the remembered way was taken to be for other receivers.

**Fix.** If one of its copies could have reached the receiver, it stays in `wan` as `inconclusive`, or as `left_group` after a leave. All 352 now are unknown.

**Test.** The find's own script.

**Cost.** Copies that really were for others are unknown too, while the source sends none on the receiver's way.

The legs have such a packet too, since they list its ways: `test_an_outage_after_a_failover_*`.
