# late-apply: a longer loss wait that reached etcd long after its order held up its first seconds

State: fixed.

A model tester read it in the code, and a unit test then showed it, with a loss wait of 45 s and a write that landed 45 s late. One that landed 20 s late did no harm, nor did a loss wait of 20 s up to 70 s late.

**Cause.** Until the version lands, input is deleted by the old reach. Its first seconds then wait for input that is gone. The command's next try voids the first write, but nothing did if it had been stopped or had given up.

**Fix.** The write expects a permit in etcd, which its collector issues first. Any collector deletes a permit that may be 4 s old, and one that has just started does so at once.
Input is deleted only after a commit, so whoever could do the harm also voids the write. It costs an `apply` two more round trips to etcd.

**Replaced.** At first the collector whose write timed out raised the charter's version. That failed if it died too.

**Rejected.** A counter that the collectors raise every few seconds needs no extra round trip, but writes to etcd for ever.

**Tests.** `LongerLossWait.ThatReachesEtcdLateHoldsUpNoSecond`, `Permit.ALongerLossWaitDoesNotLandLateThoughItsCollectorHasDied`.
