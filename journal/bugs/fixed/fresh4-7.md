# fresh4-7: one real loss makes a thin proxied flow's neighbours false loss

State: fixed.

A model tester found it. Syslog passes a full proxy before the far tap, once a second, and the WAN drops one in ten. Nine of 25 read as lost, where two were.

**Cause.** [fresh1-1](fresh1-1.md)'s fix asked for a local frame for every missing packet, so one real loss took the excuse from its neighbours.

**The same mistake elsewhere.** A sweep over rates showed worse, with no loss at all. The rule for thin flows stopped at six missing packets, witnesses included, and the rule for busy ones began at six samples.
At 1 in 16 on a quiet lane, a proxied flow of 1 to 10 packets a second fell between them. At 1 in 1, so did a flow's first seven packets.

**Fix.** Each packet needs its own frame, and the frames must keep time with the port's packets over 13 s. Real loss takes frames away and adds none, and another sender adds some and takes none away, while unrelated frames show as both.
The rule now reaches to 20 samples.

Samples that read as lost, in six model-made captures of 60 s for each line:

| Flow | Samples | Before | After |
|---|---|---|---|
| Proxied, no loss, 1 in 1, 2 a second | 724 | 25 | 0 |
| Proxied, no loss, 1 in 16, 3 a second | 70 | 70 | 0 |
| Proxied, no loss, 1 in 16, 10 a second | 238 | 189 | 0 |
| Proxied, 10% loss, 1 in 1, 1 a second | 353 | 81 | 22 |
| Blocked, 1 in 1, 1 a second, local logging at 0.4 a second | 367 | 348 | 338 |
| Blocked, 1 in 16, 3 a second, local logging at 1.5 a second | 83 | 83 | 57 |

**Cost.** The last two lines: local frames to the same port hide more of a blocked flow's loss, if they are at least a quarter as many. Such a verdict reads 8 s further back.

**Left.** A proxied flow that loses over a quarter of its packets still has false loss beside the real one, if the port also has other senders or the lane lists only some packets.

**Tests.** `test_real_loss_makes_no_false_loss_of_a_thin_proxied_flow`, `test_a_proxied_flow_with_many_witnesses_and_few_samples_is_not_loss`. Left: `test_fresh4_7_heavy_loss_makes_no_false_loss_of_a_proxied_flow_beside_local_logging`.

[fresh9-3](fresh9-3.md) is open too.

**Since 0.6.0.** Each proxied datagram now leaves a trace, so only the lost ones are lost. See [cover](../../cover.md).
The test is `test_heavy_loss_makes_no_false_loss_of_a_proxied_flow_beside_local_logging`.

**Since [B137](B137.md).** A relay that changes the data has no false loss beside local logging either: `test_a_relayed_flow_has_no_false_loss_beside_heavy_local_logging[lossy]`.
