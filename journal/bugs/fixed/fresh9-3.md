# fresh9-3: a proxied one-way flow on a quiet sampled lane has false loss

State: fixed.

A model tester sent 30 packets a second through a full proxy at 1 in 16, beside only 30 others. Nothing was lost, but 24 of 319 samples read as lost, where 42 did before [fresh4-7](fresh4-7.md)'s fix.
A thinner flow had false loss on a busy lane too, if a local host logged to the same port.

**Causes.** Local frames counted only in a second with a far record, so that they would explain no outage. A quiet lane often has none, at 1 in 1 too.
And under six missing samples, local frames that far outnumbered the packets counted for nothing, though they would have beside more samples.

**Fix.** A second with no far record is no outage if a witness crossed, or if all that went missing between the matches around it could be a proxy's.
Many local frames still excuse no lone loss, but do where a UDP server has lacked six packets in 13 s, witnesses included, and got none.

Samples that read as lost, in 16 model-made captures of 60 s for each line. The flow has 1 to 30 packets a second.

| Flow | 1 in | Other packets a second | Local logs a second | Missing | Before | After |
|---|---|---|---|---|---|---|
| Proxied | 16 | 30 | 0 | 622 | 34 | 0 |
| Proxied | 16 | 1 | 0 | 645 | 619 | 0 |
| Proxied | 1 | 1 | 0 | 10,936 | 2,548 | 0 |
| Proxied | 16 | 30 | 20 | 622 | 42 | 0 |
| Proxied | 1 | 30 | 20 | 10,565 | 126 | 31 |
| Direct, with outages of 3 s | 16 | 1 | 20 | 187 | 187 | 187 |
| Direct, with outages of 3 s | 1 | 1 | 20 | 2,735 | 2,727 | 2,722 |
| Blocked | 16 | 1 | 1 | 645 | 645 | 629 |
| Blocked | 16 | 30 | 20 | 622 | 41 | 0 |
| Blocked | 16 | 1 | 20 | 645 | 619 | 0 |

**Cost.** The last three lines. Local logging to the same port makes a blocked flow unknown on a quiet lane, as it did on a busy one. Its frames could all be a proxy's.
A model tester measured that for a dead syslog server: 16 losses found against 118 on a quiet lane at 1 in 16, and 5 against 26 for one packet a second on a busy lane at 1 in 1.
A proxied flow's real loss in a brief outage is unknown too, if nothing else went missing in it.

**Left.** If nothing else crosses the lane for about 5 s, a proxied flow still reads as lost, since local frames never explain what may be an outage.
Beside heavy local logging, so do its packets while it has had under six in 13 s.

An outage beside local logging gives the same captures, to the byte, if the logs come as the packets would have. Two rules were tried, on lanes that carry only that flow, at 1, 10 and 100 packets a second, at random and steady.
Each case is three model-made captures of 60 s. The outages last 35 s, beside local logs at a half to ten times the flow's rate.

| Rule | Proxied cases with false loss, of 24 | Outage cases with hidden loss, of 44 |
|---|---|---|
| As it stands | 24 | 0 |
| Local frames count with no match in the window | 3, of 1 or 2 samples | 44, by 51 to 100% |
| The same, if they keep step with the packets for 13 s, to within two slots | 18 | 4, by 19 to 64% |

The second rule mends only lanes at 1 in 1 with no other logging, and hides the outage of a flow that is as fast as a local one. Neither was kept.

**Tests.** `test_a_proxy_of_all_that_a_lane_carries_and_an_outage_beside_local_logging_give_the_same_captures`.
`test_a_proxied_flow_on_a_quiet_lane_or_beside_local_logging_is_not_loss`, and `test_local_logging_hides_no_outage_of_a_quiet_lane` for the other way.
Left: `test_fresh9_3_a_proxied_flow_that_is_all_that_a_lane_carries_is_not_loss`.

**Since 0.6.0.** A trace shows a proxied datagram's own data, which local logging does not have. See [cover](../../cover.md).
The test is `test_a_proxied_flow_that_is_all_that_a_lane_carries_is_not_loss`.

**Since [B137](B137.md).** A relay that changes the data has no false loss beside local logging either: `test_a_relayed_flow_has_no_false_loss_beside_heavy_local_logging[thin]`.
