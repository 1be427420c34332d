# Loss beside the lane's own tunnel

**This rule was built, and then removed.** Commit 859c5ec6 is the last to have it. [Why](#why-it-was-removed) is at the end.

## The problem

[Each flow is excused as many packets as tunnels brought frames](unlisted-tunnels.md). Beside a busy tunnel between the two sites, which only the far stage sees, that is all of them. No scattered loss was found, nor any outage of 2 s, and no key restored it.

## What is certain

No one packet's fate is. A clear flow's missing packet may have taken the tunnel, while the tunnel lost one of its own. `test_loss_beside_a_tunnel.py` builds both from the same captures.
I first hoped for a bound from the frames alone: what is missing, less all frames within the loss wait. But 2 s of frames outweigh any scattered loss, and a short outage too.

The *number* lost is the same in both truths. The far stage counts the tunnel's frames among the direction's packets, so the near count less the far one is loss, if the tunnel's backlog is the same at the window's two ends.

## The rule

A missing packet is not excused by the tunnel's frames if all of these hold. The older rules on [cover](cover.md) must still have let it through.

- Over the window, the counts lack a packet for each missing packet of the flows that cross. Three deviations of the slots' edges are taken off, and so are the near taps' copies.
- The tunnel has frames whenever anything comes, and no packet is seen to come under other addresses.
- Its flow's samples just before and after it crossed, under a slot apart. If nothing at all came for a second after it was due, any one sample of its flow will do.

The second was missing when the rule first landed: I had only asked for frames beside the flow's own samples, and the sweeps below passed. Two older mixes then had false loss.
In 214001706 a tunnel that was 600 ms slower ended during an outage, and its last packets outlived that. In 221000270 a public NAT left the far count empty, which read as an outage. The condition changes no figure in the table.

So over a window, a path's count of losses is no more than its taps' counts show. Only the flow that one is booked to rests on an assumption, which [the manual](../docs/limits.md) states.
The rows have no way to say that a path lost packets which no flow did. With one, the tunnel's own loss could be booked too.

## What it finds

Two sites send 2,000 packets a second in 300 flows, with half of the hosts in the tunnel. The figure is the share of all loss that is found, over two seeds, at 1 in 1 and then at 1 in 16.

| | 2% loss | Outage of 1 s | 2 s | 4 s | 10 s |
|---|---|---|---|---|---|
| d6d16959 | 53, 46 | 49, 44 | 66, 67 | 82, 77 | 94, 91 |
| By the frames alone | 0, 0 | 0, 0 | 0, 0 | 41, 37 | 78, 76 |
| With the counts, and both sides always | 42, 11 | 37, 23 | 44, 31 | 53, 46 | 78, 76 |
| With one side in an outage | 42, 11 | 37, 23 | 44, 31 | 68, 56 | 88, 86 |
| With neighbours under a slot apart, and a second of silence (kept) | 36, 5 | 0, 0 | 18, 11 | 54, 47 | 83, 81 |

The line before the last gave false loss in mix 956502127, where all hosts join the tunnel for a while, 30 ms slower, as an outage ends. Both limits of the last line are those that [cover](cover.md) already has. I did not measure them apart.
At 1 in 16 few of these flows have samples so close together. But a flow that moves into the tunnel for a while looks just like the rest, and that was d6d16959's false loss.

## Sweeps

Each wrong mix has as many wrong rows without this rule, but for 956502127.

| Mixes that nobody tuned to | Wrong rows |
|---|---|
| 300 with the lane's own tunnel, at up to 4,000 packets/s, out of `--first 956300000 --detours 1` | Untrue reasons in 956300482 and 956301090 |
| 300 more, with only some hosts in it, out of `--first 956500000 --detours 1` | False loss in 956502127, which is mended. Also in 956501399, where the emulator was at fault: two gateways encrypted identical packets to the same bytes. Packets counted twice in 956502205. |
| 200 with a standby and any tunnel, out of `--first 956001000 --routes 1 --detours 1` | Untrue reasons in 956001377, 689 and 792, and in 956002015, 106 and 205. One packet counted twice in 956001646. One mix was refused. |
| 200 at up to 400 packets/s, with a standby and an outside tunnel in the WAN from one of its sites, out of `--first 956100000` | Untrue reasons in 956106624 |

The last two are the first sweeps of a tunnel on a circuit with two ends, which the network file rules out and only the older rules guard. They have no false loss. All four ran on earlier forms of this rule, which excused less.
The kept form ran on 150 more like the second, out of `--first 956600000`. None had false loss, and 956600617 has an untrue reason, as it did before.

## Why it was removed

[A second model](restated-tests.md) sent 2% of the clear flows' packets through the tunnel, where all arrived. The rule called 81 of them lost if the tunnel packed two into a frame, 16 if it queued fast, 59 if it queued slowly, and 81 if it lost other packets.
An upper bound on the shortfall ended the first two, and left 20 and 81. Without the rule all four are 0.

So the choice was between false loss on a flow, and no scattered loss beside such a tunnel. The tunnel's frames are a sign that a packet may have arrived, and the promise to find 99% of loss is made only where no tunnel could carry it. Unknown is therefore right.
The tests that demanded this rule's losses went with it. What would serve is a figure for loss that belongs to a path and to no flow.
