# own-file: probes with only their own, outdated file vouched for each other

State: fixed.

A model tester read it in [ledger-4](ledger-4.md), which admitted it. Two probes that had never reached a collector could give false loss for a subnet that had moved.

**Fix.** Such a batch carries a digest of its file's addresses. If the file in force has others, the batch vouches for nothing.

Reading that code showed a second fault. A batch was labelled with the version that the probe had last taken up, which is some seconds ahead of its use. With [tally-8](tally-8.md)
mended, the slots before an `apply` would have been doubted. [again-2](again-2.md) has the fix that held.

**Cost.** One differing prefix makes such a probe's loss unknown on all its lanes, until it first reaches a collector. Spools of 0.5.0 have no digest: see [keeper-8](keeper-8.md).

The simulation's reference lacked this rule, so about 1 seed in 150 differed from it by that reason. It now has the rule, and still demands equal rows.

**Tests.** `MovedSubnet.NorBetweenProbesThatHaveOnlyTheirOwnFile`, `ProbeTest.SaysWhichAddressesItsOwnFileHas`, `ProbeTest.FollowsEachRevisionFromItsSecondAndPassesOverABadOne`.
