# ipfix-counts: an ordinary receiver got the wrong number of packets

State: fixed.

A model tester's nfdump 1.7.1 showed 87 packets for about 352. It added up a flow's four segments, and ignored samplingProbability.

**Tried.** Announcing the rate in options records, with elements 34, 48 to 50, or 302 and 304 to 306, under two scopes. Debian's nfcapd 1.7.1 scaled by none of the layouts that were sent to it.

**Fix.** Flows are exported for `end_to_end` alone, unless a segment is given. packetDeltaCount is the estimate of all packets, and no rate is sent, so no receiver can scale it twice. The count of samples has an element of its own.

**Test.** `IpfixFile.CountsAllPacketsRightAfterTheTimes`, `test_an_export_counts_each_packet_once_unless_all_segments_are_asked_for`.
