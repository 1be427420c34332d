# operator-1: Two empty collectors founded a rival cluster

State: fixed.

A model tester found it, on real processes. Two of three disks and etcd were lost, and the third machine was off. The two founded a new
cluster and took the spools. `recover` said that all was well, and the third was shut out with all the history.

**Cause.** A majority of the founders was enough, and `recover` dropped its objection to an unheard collector when it found nothing to write
off.

**Fix.** Founding takes every founder. A collector that knows no cluster also takes the charter from one that dials it and is not on its
list, since a later member may be the only one to remember. `recover` fails while a member is unheard, and says why it is, unless
`--without-one` is given.

**Cost.** A first start waits for all founders. Probes spool meanwhile.

**Tests.** `Recovery.EmptyCollectorsFoundNoRivalWhileOneWithADiskIsOff`, `Recovery.DoesNotSayThatAllIsWellWithoutHearingEveryCollector`,
`Changes.EmptyFoundersLearnOfTheirClusterFromALaterMember`.
