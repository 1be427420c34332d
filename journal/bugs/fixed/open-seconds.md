# open-seconds: Two answers about seconds that were not final said too much

State: fixed.

A model tester's checker showed both in one run of 150 s, while probes were killed and cut off at random.

| Fault | Cause and fix | Test |
|---|---|---|
| With the sender dead and the receiver cut off, `ingress` had no row and nothing was named. It turned final with 143 packets. | A late probe got a waiting row only if some probe showed traffic. It now gets one in `ingress` if the sender is absent, too. | `Entry.ALateReceiverHasARowOfIngressIfItsSenderWasOff` |
| A page had a false `unseen` of 44% | A second's `egress` was final, and its `wan` had no verdict yet. Such a second is no longer compared. | `Unseen.IsNotJudgedByASecondWhoseWanHasYetToShow` |

No final row changes, and a healthy lane pays nothing.
