# A loss needs a control

## The problem

A device that edits a packet also changes whether the far probe samples it. Earlier rules looked for a sign of the device, and called the packet lost when they found none. Each fix left the cases with no sign:
[B135](bugs/fixed/B135.md), [B136](bugs/fixed/B136.md), [chandler-6](bugs/fixed/chandler-6.md), [B25](bugs/B25.md), [B137](bugs/fixed/B137.md) and [proxy-acks](bugs/fixed/proxy-acks.md). The burden is now turned round.

## The rules

| Rule | It ends |
|---|---|
| A sampled IPv4 datagram or SYN is lost only if its service crossed, was traced, lost 20 samples, or nothing crossed | B135 and B136 among many services, and chandler-6 |
| Traces leave out the client's port, and the ID of a datagram with no varied data | Their cases in which the device spares nothing. Without it, tracing could not be a control. |
| A slice lists its servers by host | B25, for TCP too, and on any port |
| A relay's frames need not keep time | B137, and what was left of fresh4-7 and fresh9-3 |
| A TCP server's strangers count from a loss wait before | proxy-acks |

B25's test has UDP polls, and I expected the first rule to end it, as it had in a trial. It did not: the far tap traced that port, which is a control. Only the list of servers did.
That list is a bit for each host at the probe, and 2 to 15 bits in a slice. A batch has all of its lists or none, since the far tap's silence is the evidence.

## What hid real loss, and what mended it

| Model-made case | First form | Mended by |
|---|---|---|
| `multicast-beside-a-vpn`, 20 seeds | 96.2% found | Multicast is traced, and so are batches of under 32 samples: 100% |
| `late-packets`, 20 seeds | 1 loss hidden | A late SYN of another client passed for an edited one. The near lists are read further back. |
| A dead server of 60 packets/s | 60 of 93 found | Its witnesses count among the 20, and so do the last 14 s: over 80% |
| A cut of 596 TCP samples | 1 hidden | One segment in 256 has a SYN's mark by chance. Its flow's other samples clear it. |
| `heavy-loss` | 1 packet unknown in 3 of 20 seeds | A match within 14 s counts, unless there are strangers: 4 of 100 seeds. The checker accepts those. |

A busy service says so only once in a rest of up to 4.3 s, which may begin before the window. A trace is therefore a control only after the deep slots are read.

## What it costs

300 fresh mixes at 1 in 16 (from 920000000) gave the same table with and without the first form of these rules.

The cost falls on thin UDP flows with ports of their own, at a probe too busy to trace them. These are 10,000 packets/s at 1 in 16 with 3% loss, over services of Zipf sizes:

| Services | Lost samples found, of 738 |
|---|---|
| 10 | 738 |
| 300 | 738 |
| 3,000 | 624 |

Each of the other 114 gives the same samples as a device on its flow would. With flows of one size it is worse: see [thin-services](bugs/thin-services.md). [Ordinals](ordinals.md) cannot be their control: at 3% loss most gaps lack a packet anyway. [Specimens](specimens.md) have since mended this.

Below level 3 no trace is a control, so a quiet service's lone loss is unknown until the cluster is raised.

With [ordinals](ordinals.md), [undrawn packets](undrawn-packets.md) and [a NAT on the host](nat-on-the-capturing-host.md), the sampler takes 17% more instructions on `bench/counts/busy.toml`, and the probe's count rose by about a tenth.
