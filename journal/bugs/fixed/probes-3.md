# probes-3: Two unreadable spool files blocked the backlog for ever

State: fixed.

Found by a model tester. Sound files behind two that gave EIO were never sent.

**Cause.** One counter of failures served all files, and the outbox deferred the whole backlog on any failure.

**Fix.** Patience is by file ([probes-4](probes-4.md)), and the outbox defers only the slots of the file that failed.

**Tests.** `SpoolTest.EachUnreadableFileCostsOnlyItself`, `ProbeTest.SendsTheFilesBehindOnesThatFailToRead`.
