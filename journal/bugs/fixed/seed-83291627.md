# seed-83291627: `recover` wrote off a new cluster's first seconds, though no disk was lost

State: fixed.

`mixed` seed 83291627 found it. The power and etcd were lost under a second after the founding. `recover` named 4 s as gone, and closed them.

**Cause.** A disk with no generation counts as replaced. Two collectors had saved their memory just before they were first up to date, and the next save was a second away.
So two of three replicas looked new. The probes' folders did not count as witnesses either, since the only final seconds lay before their start.

**Fix.** A collector saves its first generation as soon as it is up to date.

**Left.** The 50 ms between two saves, and the time that one takes. That errs towards naming a hole.

**A test that changed.** The earlier save shifts every seeded run. `Rollback.AFollowerIsToldOfHeightsThatWereUsedAgainBeforeALateWitness` then got the same rows from two cursors in another order, which is not promised across shards. It now compares them in any order.

**Test.** `Recovery.DisksOfAClusterThatWasJustFoundedAreNotTakenForReplacedOnes`.
