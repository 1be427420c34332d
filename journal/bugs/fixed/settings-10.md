# settings-10: on a thin link a new network file came minutes late

State: fixed.

Found by a model tester. With a 93 KB file and 8 Mb/s, a probe had not taken the new version after 200 s, and its rows stalled.

**Cause.** Two whole versions went uncompressed in one message. Pongs and receipts queued behind it, so the probe left the collector as silent and began again.

**Fix.** The directory is compressed against the file that the probe holds, and fetched in pieces of 250 ms of its rate.

**Cost.** A round trip for each piece, and a new version of the link. A file that is wholly new still takes as long as the link needs.

**Test.** `OrdersTest.ALargeFileReachesAProbeOnAThinLinkAndHoldsUpNoReport`.
