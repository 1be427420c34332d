# storage-5: A disk that was full for seconds expired young results, and the expiry spread

State: fixed.

A model tester found it, on real processes. Another file filled one disk for 10 s, and its collector expired rows that were minutes old. New
disks then copied the expiry, until no collector had them.

**Causes.** The default cap followed the free space at once. A replica believed any one peer's word of expiry. The tester also read that
waiting input lowered the cap, so that a long outage of etcd would expire final rows on every collector.

**Fix.** The default cap rises at once, and falls only to the highest value of a whole watch of 2 hours. It is saved, since a first version
that began again from the stored size would have expired a pack at a restart on a full disk. Input counts as free room. The least cap of 1
GiB now only limits a fall, so results keep to 80% of a small disk too. A replica or a backup takes word of expiry only when it has asked
every collector in vain. A replica that is out of reach is awaited for a minute and no longer, since roll-ups are not copied until the word
is taken. See also [operator-5](operator-5.md).

**Cost.** A disk that other files fill for good stays full for 2 to 4 hours. What a cap has expired on one collector is not fetched again.

**Tests.** `DefaultCap.RisesAtOnceAndFallsAfterHoursEvenAcrossARestart`,
`Faults.OnASmallDiskResultsKeepToTheirShareAndWaitingInputCountsAsFree`, `Backup.OneCollectorsExpirySpreadsNeitherToNewDisksNorToABackup`.
