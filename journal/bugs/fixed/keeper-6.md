# keeper-6: after a restore, probes ignored the cluster if a change had been made and taken back since the backup

State: fixed.

A model tester found it. The probes were at version 3, and `apply` left the same text at version 1, so they never learned of a new collector.

**Fix.** `recover` gives the file a new version ([keeper-1](keeper-1.md)). If those probes were away then, an `apply` of the unchanged file does.

**Test.** `Restore.AnUnchangedFileGetsANewVersionForProbesThatFollowALostOne`.
