# operator-13: a restore turned spooled time into false loss

State: fixed.

Found by a model tester. A probe was added after the last backup. After a restore the spools were judged without it: 10 of 20 packets lost, where 1 was.

**Cause.** A batch did not say which network file its probe had followed.

**Fix.** It now gives the version, and a 16-bit digest of its site's probes in that version. If the charter never had the version, and the site had other probes than in the file
that judges it, the batch vouches for nothing, with the reason `settings_differ`. Matched packets still count.
The version alone, as first planned, would have made every spool unknown after any `apply` since the backup, even of a comment.

**Cost.** 4 to 8 bytes a batch. Loss towards such a site is unknown for the spooled time, and until the next `apply`. Spools of earlier releases carry no version.

**Test.** `Keeping.ALostNetworkFileMakesLossUnknownOnlyWhereItHadOtherProbes`.
