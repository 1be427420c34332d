# clients-16: on a 10 Mb/s link, the backlog of a 30 s cut took over 3 minutes

State: fixed.

A model tester found it with `link_mbps = 10` and 20,000 packets/s. The outage was final 197 s after the return, and 185 s at the rate that `plan` advises. The probe sent half of its share.

**Cause.** A thin link has a turn every 106 ms, and a report's short last chunk used a whole one. Live batches of two chunks took 8 of the 9 turns in a second. Also [core-5](core-5.md).

**Fix.** The rest of a turn goes to the next report, in the same segment.

**A wrong guess.** `OnAThinLinkReportsPauseForEachHandshake` then read 0.29% against 0.25%, and we blamed the handshake. In fact the simulated transport paced the two messages of a turn apart,
where the real one writes them in one TLS record. It now lets small messages that wait together share a segment. The test's limits are as they were.

**Test.** `SheddingTest.TheBacklogOfHalfAMinuteIsSentWithinAMinute`.
