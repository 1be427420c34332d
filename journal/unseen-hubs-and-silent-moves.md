# What the captures of a group's way still decide

After [the search of ways](possible-ways.md), five group mixes had a delay outside its bound, and unknown hid loss in three settings. Each figure here is one run.

## Five wrong mixes, three causes

All five have a hub whose taps miss 5% of frames unawares, in a window that holds no other sign of it. The list called them multicast faults. **Three were unicast packets.**

| Mixes | Cause | Rule |
|---|---|---|
| 880050, 991516, 991652 | The hub missed both sides of a packet, so two legs were timed as one | A leg that skips a hub and takes as long as packets that pass it has no delay, unless more than a leak's worth do so (`legs/shortcuts`) |
| 991059 | A flow's first sample through a hub was seen to come and not to go. No other packet showed the exit, so only the direct way was listed. | A coming at a hub with no other receiver adds the way through it, unless the flow usually ends there |
| 880365 | A receiving hub missed the arrival of a flow's only sample, and its going stood in | The hop limit that the tap remembers stands for a missing neighbour, if it is higher by one |

The three rules use the existing `more_than_a_leak`, and the margin of `is_unusual`. On 800 fresh mixes from 1091000 they changed no count: 63 of 37,750 paths were short before and after, and all owed loss was found.

Options that were rejected by argument, and not built:

- **Doubt a packet whose own flow passes the hub.** 991652's flow has one packet.
- **Report each packet's hop limit at the far end.** It costs a field in every record, and the emulator's direct paths have as many hops as those through a hub.
- **Call the hub leaky.** That would accuse a healthy tap, and hide its losses, whenever a rare flow goes direct.
- **Keep only the way through the hub** for a stray coming. A carrier that floods a group to all its sites would then make the hub look leaky.

Those 800 showed one more, 1091148. A hub was caught at one tap, and missed a packet at both. The search then let carriers meet, and doubted another, healthy hub. It now first doubts all the taps of the hub that was caught.

## A move with no PIM

On named circuits with two ends, 97.8% of drops were on their own step. All the rest were in two of 150 networks (8200044, 8200107), where a receiver moved to another circuit with no join or prune, and the new way failed 4 s later. The old hand-off was still due for 210 s, so each missing packet had two ways. In 8200044 `wan` also put the loss under the old way's hand-off.

| Try | Result |
|---|---|
| A hand-off that stopped while another went on is no longer due | Both networks place every drop. But where a group is sent through two hubs and one branch is cut, only 39 of 365 drops were lost: that looks the same at the receiver. |
| The same, unless the group still enters a circuit on the old branch whose far side stopped with the receiver | Both are right. `wan` waits for the hubs' probes in this state. |

It was first built for two-ended circuits alone. The closing sweep then had two shared networks whose `wan` hid the loss (10910146, 10910300): the new way's copy passed for a second view of the old way's. The rule now holds on any circuit, and only one with two ends can show a cut.

What is left is a hub that goes on getting a group and stops sending it to one of a receiver's two circuits. That is a move or a fault in the hub, and its copy is among the `repeats`.

## The twist `restart`

It had placed 50% of drops, against 71% before. The probes are off for the first quarter of each outage, so 75% is the most that can be placed. The rest had three causes:

| Cause | Decided by the captures? |
|---|---|
| `never_joined`, on a shared or unnamed circuit | No. A receiver that never joined gives the same captures (B23), until its router repeats its join. |
| `never_joined`, though a hub sent the packet into a circuit to that receiver alone | Yes. `wan` knew that rule only for the source's circuits, and now reads the hub's records for it. |
| `way_unknown`, where a restarted hub shares the carrier | No. The hub has no sign of where it sent the group. |

## What the random networks showed

| Network | Fault | Cause |
|---|---|---|
| 10911497, of 2,000 | One false loss | A receiving hub's ways in are read from the window's other packets, and that passed over the second which a join may take |
| 10910190 with `low-ttl`, of 334 | 793 false losses, and as many false duplicates | A hub that turns a group round reports the second frame too if its hop limit is low. Two arrivals made a second copy owed. |
| 10920035 with `restart`, of a second 300 | 609 packets in `sent` on another receiver's leg | With no sign of the receiver's entry, `wan` counts one of two copies as unknown and repeats the other. The legs took that choice for a fact. |

## The backbone

At 40 sites, 6.4% of packets were undecided and 81% of loss was found. Its one group sent 70% of its flows through a spoke's hub and the rest direct, and a spoke with one carrier gets both on it. No `fed_by` could help, since both ways were true, and the captures do not decide it.
So the load now has two groups in the same shares, one for each way, and declares them: 99.97% are decided and 97.4% of loss is found (0.5% of the traffic, 5 s, seed 60623). The checker's 99.9% counts a group's packets wherever `fed_by` leaves one feeder. The old traffic is `backbone-undeclared`, which is the one to compare with earlier releases.

Its old wrong seeds have no wrong row through `scenarios`, on the old traffic: 7311 whole, and 60623, 60622 and 60631 for their first 8, 8 and 5 s. A 20-site cut shows three of their kinds at d6d16959, in 8 of 64 seeds, and `test_backbone.py` has one seed of each. The false duplicates of 60622 showed in none, nor in a live run at 40 sites.

## A wrong `fed_by`

The search drops `fed_by` for a packet that it leaves no way, so the rows already show the contradiction. `ways/contradicted_feeds` reads it from a verdict's legs, as the check of circuits does.
To record it in the search would have missed a listed hub whose circuits are idle, since the search never sees that hub.
Where a listed way fits too, both truths have the same captures, and `test_two_truths_a_fed_by_*` shows that the file is believed.
