# lanes-6: At a tap whose copies trail, an outage counted its packets and losses twice

State: fixed.

A model tester found it: 4,934 lost where 3,647 were sent, once the WAN was down both ways.

**Cause.** The habit needed packets coming back, or another stage's word, and an outage has neither. With no habit there was no doubt either, so every copy was a firm packet.

**Fix.** That evidence only serves to rule out retransmissions. So where no other stage saw the packets, eight flows will do if their frames come within 100 ms and stop at that, since a sender goes on trying.
And where two packets in five of many flows repeat with no habit proved, the repeats are unknown.

**Cost.** This first took senders' quick retries for copies too ([taps-3](taps-3.md)). A tap whose copies always trail by the same time has them unknown in an outage.

**Tests.** `BusyTrailingTap.CountsAnOutagesPacketsOnce` and `.IsNotFeignedByRetransmissionsInAnOutage`.
