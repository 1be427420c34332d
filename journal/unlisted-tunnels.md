# Packets that an unlisted tunnel could have carried

## The problem

Thirteen fresh mixes, and what was left of [mason-10](bugs/fixed/mason-10.md), called packets lost that had arrived in an encrypted tunnel (B13, B14, B17, [K16](bugs/K16.md)).
[Cover](cover.md) and the [last guard](last-guard.md) excuse a packet only if the tunnel's frames pass a test of chance. Each round moved those bars, and each round's fresh mixes found cases just below them.
A VPN user beside some loss and a few flows in a tunnel can give the very same captures, so no bar is safe. Only the operator knows which it is.

## The rule

A frame holds at most one packet. So in each second, each flow is excused as many missing packets as tunnels brought frames to the far stage within the loss wait (`src/match/fate/loss/tunnel_room.cpp`).
It runs after the older rules. For a tunnel with an outside address the reason is `unlisted_tunnel`, and `outside_tunnels = "unrelated"` turns the rule off at a site.

Each flow gets all of the frames, and so does each of the three seconds in whose wait a frame came. That is wasteful, but a path row is the sum of its flow rows, and nothing says which flow's row may have the loss.
So one lone frame hid 10 or 11 packets of an outage of five flows, where it used to hide one.

The rule ends all 13 mixes and mason-10. It also replaced four guesses about the lane's own tunnel (`excuse_accounted`, `excuse_surplus`, `comes_or_goes` and `without_keepalives`), and none of the 310 mended mixes needed them.
The older rules for outside tunnels stay. They guard a site whose declaration is wrong, and their reason there is `inconclusive`.

## What it costs

"Before" is d6d16959. "Trial" is a first form of the rule, with none of the facts below. Each figure is one run, and runs repeat exactly.

The mixes are `scenarios/mix.py m 500 --first 921000000 --detours 0.4`, which no rule was tuned to. The figure is the share found of the loss that the checker owed *before* this change, so all columns have one base.
Today's checker owes no loss beside such a tunnel.

| Mixes | Before | Trial | After |
|---|---|---|---|
| 345 with no tunnel on a lane, VPN users declared | 99.995% | | 99.995% |
| 64 beside the lane's own tunnel | 96.7%, and false loss in one | 93.8% | 93.8% |
| 63 with an outside tunnel and a VPN user, undeclared | 96.7% | 21.0% | 26.7% |

The single cases have two sites with one hand-off each, 2,000 packets a second in 300 flows, and one `[[path]]` of loss. They give the share found of all loss, over two seeds, at 1 in 1 and then at 1 in 16.

| Case | VPN frames a second | Before, or declared | Trial | After, undeclared |
|---|---|---|---|---|
| 2% loss | 40 | 100, 100 | 0, 0 | **0, 0** |
| 2% loss | 0.2 | 100, 100 | 69, 53 | 69, 53 |
| 2% loss on a circuit with two ends | 40 | 100, 100 | 0, 0 | 100, 100 |
| A 4 s outage | 40 | 100, 100 | 96, 95 | 96, 95 |
| A 4 s outage | 4,000 | 99, 99 | 0, 0 | 96, 95 |
| A 30 s outage | 40 | 100, 100 | 89, 87 | 94, 93 |
| A 30 s outage | 4,000 | 50, 50 | 0, 0 | 40, 39 |
| A 4 s outage, 5 s after the VPN began | 40 | 100, 100 | 96, 0.4 | 96, 91 |
| A 4 s outage, 5 s after the VPN began | 4,000 | 100, 100 | 0, 0 | 96, 95 |

So an active, undeclared VPN user hides all scattered loss, unless one of the facts below applies. That is why the probe warns from the tunnel's first frame, before any loss is hidden.

## Facts that spare the operator

| Fact | Gain by itself |
|---|---|
| A packet that left by a circuit with two ends is in no outside tunnel | 2% loss: 0 to 100% found |
| A frame that came by another circuit is not this packet's | 0 to 40 of 40, in `test_unlisted_tunnels.py` |
| A tunnel that passed the near hand-offs beside the clear packet does not hold it | An SD-WAN's plain neighbours have their `wan` loss again: 0 to 24 of 24 |
| UDP with under 36 bytes of data holds no packet | Keepalives of WireGuard and NAT-T: 0 to 40 of 40. Probes no longer count them. |
| A tunnel that only leaves the far site brings nothing | It held already |

These were considered, and not built:

- **Sparing flows that cross closely.** A balancer may send any one packet into a tunnel, and the trial's notes had one mix stay false.
- **A shorter wait.** A tunnel that takes 1.9 s still delivers, and the slow tunnels were the failures of B14.
- **Sizes.** A report has neither a tunnel's frame sizes nor a datagram's size. A busy VPN has full frames in every slot, so it would help only beside idle ones, which the keepalive rule covers for nothing.
- **Using the hand-offs' sightings in `end_to_end`.** A packet that was lost on a circuit with two ends is lost there too. But the verdict would have to wait for the hand-offs, and `end_to_end` is the segment that outlives a dead one.
  So `wan` may have a loss that `end_to_end` calls `unlisted_tunnel`, if the tunnel passes the far edges.
- **A tunnel that passes the edges holds no packet that they saw.** A gateway on the LAN may well show an edge both forms.

The circuit's fact rests on the file. An encryptor between a hand-off's tap and its circuit breaks it, and only the older rules then guard that lane.

## Outages

The count alone would hide every outage, since a thin VPN has more frames than any one flow has packets. So one assumption is left: while nothing crosses, a tunnel that goes on as before has taken no flow that used to cross beside it.

| Step | Why | Gain by itself |
|---|---|---|
| The tunnel is not new, and under half as busy as the lane | The trial's | 96% of a 4 s outage |
| Or it is busier, but its rate has swung by under half the lane's since before the outage | A busy VPN user left no incident at all | 0 to 96% |
| A flow that begins in the outage goes by its hosts and service | We had taken the trial's 97% for general. With flows of one packet, none had "crossed before". | 0 to over 970 of 1,000 |
| A new tunnel holds no flow that crossed while it was as busy | Under sampling, 40 frames a second are too few to prove a tunnel somebody else's | 0.4 to 91%, at 1 in 16 |
| With no match before it in sight, a flow that crosses afterwards counts | The last seconds of a long outage were unknown | With the third step, 87 to 93% of a 30 s outage. Not measured alone. |

A busy tunnel is cleared only while a verdict can read the outage's beginning, about 12 s. After that the lane may have taken the place of its other users, as in mason-10, so the saved notice does not clear it.

## The checker

It accepts `unlisted_tunnel`, and owes no loss, only where a frame of an undeclared tunnel can have reached the far stage within the wait (`tunnel_doubts.cpp`). For the VPN user it works out each frame's time. For a path's tunnel it goes by the rule's window,
so it is lenient for a thin one, and for one that passes both hand-offs. Emulated networks declare each site of which the declaration is true. `mix.py --undeclared` leaves that out.

Of 576 more fresh mixes, most with tunnels and over half of the VPNs undeclared, none had false loss. Four had an untrue reason, with as many rows as at d6d16959: 920000204, 920000209, 922000353 and 922000568.
The first 400 ran before the fourth step above.

## What we missed

`find_unseen` lists the reasons for which a packet may have left by another way. With the new reason absent, a tunnel's dropped packets fell out of the `unseen` share: 47.5% for 50%. `test_report.py` caught it.
