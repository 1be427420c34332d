# cooper-12: A collector that missed a longer retention calls rows expired that the others hold

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** other promise. Collectors differ on final rows, and a copy is missing unseen.
- **Promise:** P16, P27, P106, P172. One ordinary fault, beside an `apply`.
- **Shows:** seconds are kept for a week from an `apply` that c1 hears of 45 s late. For rows that are minutes old, c1 gives none, as "past their retention", and the others give all 120. The status has no problem.
- **Cause:** `DiskUpkeep::maintain_archive` (src/cluster/upkeep/disk_upkeep.cpp) expires by its own charter while it is cut off. Expired heights are not lacking, so they are not fetched again,
  and src/cluster/query/answerer.cpp passes a query on only for lacking ones. Likely also: a collector with a smaller disk.

**Fix.** A collector that hears neither etcd nor a peer that does expires nothing, unless its disk is short of room. It gains no results meanwhile.

**A second fix.** A collector with a smaller disk still called rows expired that another held. From level 2 each tells its peers how far it has expired each tier, and passes a query on to a replica that has kept more of its time.
`Retention.ACollectorWithASmallerDiskPassesOnWhatItHasExpired` tests that. It costs up to 19 bytes in each beat.

**Tests.** `Retention.ACollectorThatIsCutOffExpiresNothingByItsOldFile`, `tests/finds/disks/collector_missed_a_longer_retention.py`.
