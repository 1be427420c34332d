# Specimens

## The problem

Selection hashes a datagram's IP ID, and the timestamps of a SYN that has none. Behind a device that changes those, the far tap samples other packets, so a thin flow's missing sample looks just like a loss.
[A loss needs a control](a-loss-needs-a-control.md) took the flow's *service* as that control, and was wrong both ways:

- One edited flow inside a service that otherwise crosses was false loss ([B135](bugs/fixed/B135.md), [B136](bugs/fixed/B136.md)).
- Among [thousands of thin services](bugs/thin-services.md), none had a control, and a fifth to four fifths of plain loss was unknown.

No rule at the collector could mend both, since the samples are the same. The captures differ, so the probes had to record more.

## Options

All but the last were rejected by argument.

| Option | Why not |
|---|---|
| Select without the ID | [Measured before](selecting-by-the-id.md): 55 of 60 ranges missed the truth |
| Trace more services | It does nothing for a flow inside a busy one. Traces are in the header, which every shard gets. |
| A running checksum beside each ordinal | It names the lost packet only if a gap lacks one. At 3% loss most lack several. |
| A sketch from which the difference of the two taps' packets is decoded | The two must cut it at the same packet. Where one probe's packets spread over several they cannot, and all that is in flight is a difference. |
| The first packets of each flow in each second | The delay shifts the second, so a flow of 10 packets a second has other first packets at each tap |
| **The packets of each flow whose hashes rank lowest** | Kept. The lowest of a whole window is the lowest of its own second at both taps, however those are cut. |

## The choice

For each flow of IPv4 datagrams or of such SYNs, both taps list the two lowest unsampled packets so far in each period of 1.07 s, and at most two in a slot. Each is 32 bits of the flow's name and 16 of the selection hash, which the probe has already.

| The specimens | The missing sample is |
|---|---|
| The two stages have one of its flow in common | Lost |
| Its flow came, and they have none in common | `inconclusive` |
| Its flow did not come, but one of its service did that never left under any name | `inconclusive` |
| Neither its flow came, nor any that never left | Lost |

Sampled packets are left out. Otherwise a lost query, which as a sample would rank lowest, would keep its repeat off the near list alone, and the repeat would look edited.
Lists are fixed-width and sorted, so a verdict searches them where they lie, and only for a missing packet. Coding them would save about a byte of the six.

## What it gains

Model-made captures of 20 s at 5,000 packets/s with 3% loss, over 3,000 UDP services. Each figure is one run, and runs repeat exactly.

| Services | Rate | Lost samples | Found before | Now |
|---|---|---|---|---|
| Of one size | 1 in 16 | 193 | 123 | 193 |
| Of one size | 1 in 64 | 52 | 11 | 52 |
| Of Zipf sizes | 1 in 16 | 193 | 155 | 193 |

Five kinds of edited flow inside a busy service each had false loss before, and have none now (`test_thin_flows.py`). The checker's excuse for a datagram with no control is deleted.

## What went wrong on the way

| First form | What it did | Mended by |
|---|---|---|
| Any flow with nothing in common was edited | A short flow may lose both its specimens. At 30% loss, flows of six packets hid 49 of 906 losses. | The sign is heeded only if the path's loss would take all of that flow's specimens under once in 200: 0 hidden |
| Any flow that came under a new name was a sign for its service | By argument, behind a NAT one such unlucky flow would doubt every lone query | Such flows are counted against those that left and vanished |
| No sign while the near tap was blind anywhere in the window | An edited SYN in a capture's first seconds was false loss | Only blindness in the packet's second, and after it left, counts |

The first is the one place where loss still wins: a short edited flow on a path that loses over 7% is taken for lost, unless its service has no control.

## What it costs

`records_bench` on the reference load with `every_frame = true`, over 3 s from new connections:

| Listed | Bytes a record on the wire | A site's reports, of 20 Mb/s |
|---|---|---|
| No specimens | 12.88 | 10.3 Mb/s |
| Each flow's lowest | 13.76 | 11.0 Mb/s |
| Every packet, given a budget without limit | 105.83 | 84.7 Mb/s |

`bench/counts` shows next to nothing, since its taps see only sampled frames. On its `busy.toml` with `every_frame = true`, probes take 5.5% more instructions and send 6.3% more bytes, and collectors take 0.3% more instructions.

Specimens take up to a sixteenth of the budget, and only while a quarter of it is spare. A flow of under two packets a second costs 6 bytes for each, so 5,000 such packets a second each way need about 0.5 Mb/s, and a probe's budget of 8.
Where they do not fit, and below level 3, the older controls decide as before. Traces of quiet services therefore stay.

## Listing every packet

A rare edit of a packet's data ([B22](bugs/B22.md)) spares its flow's specimens. [Ordinals](ordinals.md) show it only where the taps' counts compare, and no count can where a real loss lies in the same gap. What always shows it is a list of every packet at both taps.

That was built (33b78d1b, removed by the next commit). It passes the test of B22 with overtaking, and takes four times the reference load's budget, as above.
A better coding would not fit either, by arithmetic. To notice 99 of 100 strangers among three slots' packets, a coded set needs log2(300) + 1.5 bits for each packet. For 15 unsampled packets that is 18 bytes a record, or 25 Mb/s in all.
So B22's remainder is a limit. A `[[watch]]` with `one_in = 1` is the same list for the flows that need it.
