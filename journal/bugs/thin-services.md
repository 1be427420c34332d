# thin-services: plain loss among thin UDP services is unknown

State: fixed by [specimens](../specimens.md), where they fit the budget. It came with [the rule that a loss needs a control](../a-loss-needs-a-control.md), and broke the promise that healthy taps find 99% of drops.

**Cause.** At a fixed rate, a lost IPv4 datagram needs a matched sample of its service within 14 s, or a trace. A batch traces at most 47 services. So beyond that many, a service that is sampled less often than that has no control, and its losses are `inconclusive`. The path's range still holds them.

Model-made captures of 20 s at 10,000 packets/s, with each UDP flow on ports of its own:

| Flows | Rate | Loss | Lost samples found by d6d16959 | Before the fix |
|---|---|---|---|---|
| 200 of one size | 1 in 256 | 3% | 25 | 24 |
| 3,000 of Zipf sizes | 1 in 16 | 3% | 393 | 347 |
| 3,000 of one size | 1 in 64 | 3% | 100 | 47 |
| 3,000 of one size | `auto`, at 1 in 512 to 1,024 | 10% | 50 | 50 |

The first 14 s of a capture have less history, so a long run does better: 275 of 393 in 40 s, at 5,000 packets/s and 1 in 16.

**Tried, and removed** (6d02bacf). A device on all of those flows would leave about as many strangers as missing samples. So 20 such losses with no stranger on the path were taken as each other's control.

| Case | Without | With |
|---|---|---|
| The second line above, of 393 | 347 | 371 |
| The third, of 100 | 47 | 84 |
| 0.3% loss, of 16 | 8 | 8 |
| One flow with new IP IDs beside 3% loss: its 18 samples over 8 seeds, falsely lost | 0 | 3 |

It reaches 99% nowhere, and brings false loss back.

**Test.** `tests/system/test_thin_flows.py`. At 5,000 packets/s and 1 in 16, it found 42 of 88 before the fix.
