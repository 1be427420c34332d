# Multicast: one report, many receivers

## The problem

In a trial on kernel traffic, a carrier dropped all 85,965 packets of a telemetry group, and its report read `met`. No probe sampled multicast, since a group belongs to no site.
A source's report budget is 1% of its link, whatever the number of receivers, so it cannot report a packet once for each.

## Where one record becomes many

| Option | For | Against |
|---|---|---|
| The probe files a record under each receiver | No other change | Reports grow with receivers. Rejected by the budget. |
| A lane of its own for each source and group | One stored copy | A receiver's path row sums unicast and multicast, and turns final at once. Two lanes on two shards cannot do that. |
| The matcher takes several slices from one probe and slot | No decoding on arrival | Every rule that reads a block's counts, witnesses or rate would have to add them up. |
| **The collector merges on arrival** | Shards, spools, recovery and every rule see ordinary slices | Input is stored and joined once for each receiver. A lane with both kinds is decoded and encoded again. |

Only the last was built. The others were argued. Merging reads only the batch, which lists its receivers, so every collector gets the same bytes whatever network file it has.
The list crosses a connection once. After the first batch, one with 199 receivers is exactly as long on the wire as one with 1 (`batch/multicast_test.cpp`).

Where either slice was thinned to fit the budget, the merged one takes the sparser rate. A flood to a group thus thins its receivers' unicast too, as a flood on their lane would.

In the sampler a `[[multicast]]` table is one more destination after the sites, so counting and witnesses needed no new code. The test for a group runs only once a destination has matched no site.

## Who is owed a packet

Owing a packet only between two that arrived needs no declaration, and hides the case that matters most: a receiver that is cut off. So receivers are declared, and a leave excuses.

A verdict reads a few seconds, and a leave may be days old. The probe therefore remembers, and each batch gives the age of each group's last leave, join and arrival.
A flag was not enough: one edge may see the leave and another the join, and only their times say which stands.

- An arrival clears a leave only at the segment's far stage or beyond. A router with a static join goes on taking a group that no host wants, and `ingress` would be all loss.
- It takes three signs of arrival. With one, a single packet held up for 6 s would turn a leave into loss for good.
- A group that goes on 1 s after a missing packet does not prove it lost. That rule would find losses 4 s sooner after a leave, but packets that are late by over 1 s would then give false loss. It was not built.

## A wrong guess

Merging seemed to leave the matcher with nothing to learn. But `wan` counts a copy on each named carrier, and a source replicates for all its receivers.
A receiver that joined over Red was owed the copy that Green took to somebody else: `tests/system/test_multicast.py` gave 584 lost, where the truth was 184. The same ages of signs say which of its hand-offs take the group.

## Measured

On kernel traffic in network namespaces, at 1 in 1, with a group of 500 packets a second through a hub. The truth is nftables' counter, and each case ran once.

| Case | Dropped | `wan` lost | `wan` unknown |
|---|---|---|---|
| 2% loss | 84 | 84 | 0 |
| Cut off for 8 s | 4,023 | 4,023 | 0 |
| The same, after the host's kernel left the group | 4,032 | 0 | 4,032, as `left_group` |

Of the first 500 mixes with `--routes 1`, 181 have multicast. At first a receiver that was cut off often read `inconclusive`, since the rule for a moved subnet took a group that never answers for one.
Groups are now left out of that rule. 15 mixes still fail, none with false loss. In 8 of them a standing VPN at the receiver might hold the group, and they pass without it.
That stays unknown on purpose: multicast is often tunnelled while unicast goes in the clear, and it would then all read as lost.

## What a second reading found

A model that had written none of this tried captures of its own, and taught the emulator to send a group through a hub.

| Case | Before | After |
|---|---|---|
| A hub receives a group, and sends it on by another hand-off | The onward copy was a duplicate and named a second carrier: 609 wrong rows in 3 runs | None. The hand-off with the highest hop limit brought it. |
| The probe that saw a leave is killed for 4 s | 20 packets lost, since it dates the leave to its restart | The leave is dated back over the gap |
| Another site joins this one's source, after this one left | 200 of 300 unknown packets read as lost | None |
| Another site prunes this one's source, or a host changes source | 240, or all, of 300 losses hidden | None |
| The leave is in an earlier file than the one being read | 140 of 240 unknown packets read as lost | None |
| A spoke prunes, and its hub is then cut off | The hub's loss is `left_group` | Lost with a `circuit`, and otherwise `inconclusive` |
| A receiver is cut off for 45 s beside a VPN | 900 of 911 losses hidden | Within the goals |

Leaving a group unknown beside any VPN hides the very case that receivers are declared for. The probe's signs already say whether a group comes in the clear, so such a group is now not weighed against old tunnels.
At first its scattered losses were left out too. That made unicast's look singled out, and failed two more mixes. The 8 mixes with a VPN still fail: their receiver is cut off from the start and never joins, so no tap has a sign.

Taking one fault at a time out of the other 7 failing mixes, and sending the same stream as unicast, showed why they fail.

| Mixes | Cause |
|---|---|
| 190, 279, 408, 415 | They fail alike with unicast |
| 24, 105 | No packet of the group ever arrives, and the lane has strangers that could be it: a moved subnet's, or strays |
| 238 | The lane's own IPsec tunnel could hold the group |
