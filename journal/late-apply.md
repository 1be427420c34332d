# late-apply: a longer loss wait that reached etcd long after its order held up its first seconds

State: fixed.

A model tester read it in the code, and a unit test then showed it, with a loss wait of 45 s and a write that landed 45 s late. One that landed 20 s late did no harm, nor did a loss wait of 20 s up to 70 s late.

**Cause.** Until the version lands, input is deleted by the old reach. Its first seconds then wait for input that is gone. The command's next try voids the first write, but nothing did if it had been stopped or had given up.

**Fix.** A collector whose write of a version times out raises the charter's version, so that the write cannot land later.

**Left.** If that collector also dies, or reaches no etcd member meanwhile, the write can still land.

**Test.** `LongerLossWait.ThatReachesEtcdLateHoldsUpNoSecond`.
