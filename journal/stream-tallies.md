# Showing that a tap merges segments, when no frame says so

**Problem.** A NIC may merge two small TCP segments and write a true checksum. If the second was sampled and the first was not, the far tap keeps nothing, and the sample reads as lost ([B27](bugs/K34.md)).
With one pair in 400 merged at 1 in 16, a minute had 7 false losses. The captures differ from those of a loss, since the far tap has every byte of the stream. The reports did not.

## Options

Only the last was built. The others were dropped by reasoning, apart from the second, which was tried for 0.6.0.

| Option | Why not |
|---|---|
| Remember that a sample once grew, since offload is a setting | A grown sample is as rare as a false loss, so the first merges still read as loss |
| Compare counts of bytes around the missing sample | Overtaking makes up for a lost segment of the same size. It gave an untrue `offload` in 35 of 640 mixes. |
| Look for a skipped IP ID where the sequence numbers run on | A lost bare ACK skips one too, and IPv6 has none |
| Cut a frame up again, and trace its pieces | It needs each flow's segment size, and the whole payload. We advise a snap length of 160. |
| List each flow's holes and resends | It is exact, but needs a table of all flows at 10 M packets a second |
| **A sum that merging leaves alone** | Kept |

Each segment adds H(end) − H(begin) of its sequence numbers to a running sum, and 1 to a count. Where two segments meet, the terms cancel. So equal sums at two taps mean the same bytes, and a lower count then means merging.
No state is kept for a flow, and no payload is read. Two unrelated sums agree once in 2^32, so real loss is next to never hidden.

A tally in every record would cost 5 bytes on about 9. So a slice gives it at only 1 to 8 **waymarks**, the packets with the smallest digests. The matcher compares each with the four before it, so one that was overtaken does no harm.
One proof makes the window's missing TCP `offload`, as the older signs do.

At first it compared every two waymarks of a window, and the hash was nearly a square, so that like segments gave like terms. A run at the reference load then had an untrue `offload` in 7 rows.
We had counted the chance for one pair, and not for 10,000 pairs in each window. Both were changed at once, so we do not know which caused it. The same run then had no wrong row.

## Results

The minute above has no false loss, in IPv4 and in IPv6 cut to 160 bytes, and nor has a lane of 20 packets a second. As many segments that are truly dropped are all found.

This is the counted work, together with the list of [ties](bugs/fixed/public-6.md) and the [probation](vouching.md#a-probation-as-saved-input), which were not measured apart.

| Load | Probe instructions | Report bytes | Collector instructions |
|---|---|---|---|
| `busy` | +2.3% | +2.0% | +0.6% |
| `wide` | +4.2% | +3.4% | +0.4% |

## Behind a firewall that shifts sequence numbers

There the sums never agree, and the same minute kept its 7 false losses. The only sum that both shifting and merging leave alone is a count of bytes.

| Option | Outcome |
|---|---|
| Weigh each segment's bytes by a hash of its flow | Not built. A NAT changes the flow, and overtaking within one flow still makes up for loss. |
| A further field of bytes in each waymark | Not built. It adds two bytes to every seven. |
| **Give the low 16 bits of the sum to the bytes** | Kept: 7 false losses to none, in reports of the same size |

Equal bytes at two waymarks prove little, as the second option at the top showed. So it takes six waymarks in a row at which no byte more is lacking, while segments are.
The hashes must also part twice in that run. Without a firewall they part once, at a burst of loss that is a multiple of 65,536 bytes.

The first proof pays for this. Where overtaking makes the bytes agree exactly, 16 bits of hash now guard it, and not 32.

## Left

The proof needs two waymarks with a merge between them and nothing else amiss. So a merged sample still reads as lost in these cases:

- A firewall shifts sequence numbers, and loss or overtaking breaks every run of six waymarks. This was not measured.
- Real loss falls in every such stretch, a tap doubles frames, or the traffic is spread over hand-offs that do not pair up. These were not measured.
- The budget has no room, or the level is under 3.
