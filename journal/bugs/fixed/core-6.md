# core-6: A disk that was put back forked the chains, and packets counted twice

State: fixed.

A model tester found it, on real processes. Machine 2 was down, machine 1's disk was put back, and machine 3 was out of reach as both
started. Their etcd members made a majority with an old log, and their collectors committed a second chain. After `recover` all three served
the blocks of both.

**Causes.** A collector that knew its disk to be old committed with one peer. And a replica put the winning head on top of its forked
blocks, and kept those.

**Fix.** An old disk is no copy of a proposal until it has heard each of the shard's replicas that is not being removed. It keeps its old
generation until then, so a restart changes nothing. If chains fork all the same, every collector prefers the same head, and takes out the
blocks and roll-ups that this head disowns.

A copy that was made after machine 2 went down does not show as old, since machine 2's etcd member remembers no more. But any probe's folder does
([K4](../K4.md)), the pair waits for the probes, and the first status stops the second chain.

With no such probe in reach for 8 s it is the case that K4 leaves: the chains fork until machine 3 is heard, and the losing one's followers are told.
Holding every restarted pair until the third is heard would prevent it, and stop a cluster after any blackout that kills one machine.

**Cost.** With one disk put back and another replica down, their shards turn nothing final until that one is started or replaced. The same
holds for a collector that has reached neither etcd nor that replica since its start.

**Tests.** `Forks.ADiskThatIsKnownToBeOldHelpsToCommitNothingUntilItHasHeardEveryReplica`, `Forks.AProbeThatHasStayedUpStopsTheSecondChain`, `Forks.TwoChainsBecomeOneAndNoPacketCountsTwice`.
