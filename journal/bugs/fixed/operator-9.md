# operator-9: collectors on bare mount points acknowledged batches

State: fixed.

Found by a model tester. The collectors started before their disks were mounted. What they acknowledged was gone after the mount.

**Cause.** Saving asked only for two disks, whatever they held.

**Fix.** A collector takes a report only while each shard has a replica in reach that is intact or has its head.

**Cost.** When some shard's newest results are on no disk, nothing is acknowledged until `recover`. Probes spool meanwhile.

**Test.** `Keeping.CollectorsOnBareMountPointsAcknowledgeNothing`.
