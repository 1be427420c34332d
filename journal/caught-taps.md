# Blaming a tap, and trusting one

**Problem.** In 30,000 mixes, 0.4.0 named a healthy tap with `tap_missed_packets` in 150, with `tap_silent` in 9 and with `capture_drops` in 2.
In 37 others, with a tap that did leak, it gave false loss. One threshold served both ends, so each past step against one error had added to the other.

**Choice.** Two claims, with a standard each. *Suspecting* a tap costs only some unknown packets, so a few strangers in flows that it
goes on seeing are enough, and the reason is `inconclusive`. *Naming* it sends somebody to a mirror port, so every other source of those
strangers must be ruled out first (`loss/caught_signs.h`).

Afterwards none of those 161 mixes has an untrue reason of these kinds. Three keep their false loss, and are [described below](#what-is-left).

## Why healthy taps were named

| Cause | Remedy |
|---|---|
| Rewritten or moved packets that took 6 to 12 s, and came after the traffic had ended. They looked like a path that the tap never sees. | They must come at a quarter of the rate that the tap last saw |
| The last stragglers of a subnet that had moved | A flow must go on steadily, or two subnets show misses |
| Strays and a moved subnet's answers inside a tunnel, whose one flow matches | A tunnel's flow proves nothing |
| Slow packets beside a middlebox, whose many strangers kept the verdict from looking 12 s back | It always looks back before it names a tap |
| Slow packets that left during an earlier blind spell | They are set against the slow packets whose senders are known |
| Flows sprayed over two probes. Both were named, but each row showed only its own. | Rows name both, unless all flows keep to one probe |
| Hop samples were compared one way only, while a hand-off was blind or had no outbound traffic. Rewriting then looked like misses. | Both ways or not at all, and 20 to none before a tap is named |
| A hole of 25 frames, where frames come as copies or fragments, or just as one direction ended | 25 clumps, and 20 at the rate that follows |

The steps were measured on the failing mixes, in mixes with an untrue `tap_missed_packets`:

| Step | Mixes |
|---|---|
| 0.4.0 | 150 |
| The two claims, both names, and stragglers | 43 |
| The rules for twins pass on `inconclusive` | 24 |
| All the rest, not measured apart | 0 |

`capture_drops` was true in both of its mixes, and in simulation seed 9001093. The checker refused it because it left out that a verdict
reads whole slots, and reads further when a probe states a large axis error.

## Why leaks were missed

| Cause | Remedy |
|---|---|
| Up to six misses had to outnumber the packets truly lost, and be a quarter of the loss that they would excuse | Real loss counts as 2% at most, and two misses within 0.5 s always count |
| A flow had to match before the miss by the longest delay, which slow packets made 2 s | It need only be seen afterwards, even if that packet is lost |
| An outage or a NAT between the sites took away the evidence | The hop within the far site is audited too |
| Loss within the site outweighed the hop samples that the tap lacked | They are counted by host, and two of a host that otherwise passes are enough |
| On a thin lane the last miss can be long before the leak ends | Distrust lasts 14 times the mean gap between misses, from 1 to 2.5 s |

Suspicion hides little. Of 45 short mixes among about 2,000 fresh ones, switching it off at the far tap mended one.

## Leaks that nothing shows

An arrival that a last tap misses leaves the same captures as one lost just before it. Only what the tap misses on the way *out* tells them apart,
and not if that is rewritten or lost before the next tap. The checker now excuses a loss if the tap left no such
[telltales](../docs/emulator.md) within a second, on any lane. That is most of the 37, nearly all with rewriting on the way back.

| Option for these | Outcome |
|---|---|
| A surplus of strangers over missing packets on the way back | Not built. Ten strays a second give the same surplus, and at 1 in 16 I reckon it at about two deviations of chance. |
| Compare the stages' exact counts | Not built. Doubling taps and copies on two carriers unbalance them. The emulator's busy captures hold only sampled packets, so it could not be tested there. |
| Read a third site's headers | Not built. Its outage would delay lanes that it has no part in. |
| **The probe looks for TCP acknowledgements of data that it never saw** | Built (9ee5434) for a probe with no partner, and **taken out**. It needs no second tap, and speaks for all lanes. But the reference captures in `tests/system/captures` acknowledge segments that count as lost, as any generated TCP may, and it turned their known answers to unknown. It had mended no mix, since the emulator has no real TCP. It wants a trial on real traffic first. |

The audit counted a segment only if its acknowledgement comes before the next segment. Following every hole would catch more, but
needs a list for each connection. It reads at most 8,192 frames a slot: 2.6% of the samples that `perf` gave to parsing, sealing and slicing, in
`packets_bench` on the reference load with one edge and one hand-off. The reference load's own probes have partners and pay nothing.
The emulator's TCP has no real sequence numbers, so only unit tests and one generated capture exercise it. It has not met real traffic.

## Wrong guesses

- **A tap drops packets evenly, so misses in one subnet are not its doing.** A burst from one host is just what overruns a mirror. Only a
  flow that has nearly ceased to match, while others pass, is set aside.
- **A site's two stages share an axis.** Auditing the hop between them blamed healthy taps in `clock-contradicted`, and in the simulation when
  the collectors' clocks were wrong. It now stops where packets arrive before they leave, or one probe disputes the time that another borrows.
  The same check mended the `skewed` mode's old failures: 0 of seeds 1 to 300 fail, with untrue reasons counted.
- **Three strangers from known hosts are a sign.** With 20,000 flows, scanning strays hit three by chance, in 3 of 20 seeds of `strays`. It takes seven.
- **Strangers no more numerous than the slow arrivals are slow too.** That, and timing a blind spell by the slowest packet, hid two leaks in 1,200
  leaky mixes. They must be half as many, and come within reach of a blind spell.

## Healthy taps named in 30,000 fresh mixes

| Mix | Cause | Change |
|---|---|---|
| 3209708 | A packet was lost in `egress`, and its slow twin reached the far site. It seemed to have passed the hand-offs unseen. | The hand-offs' records are searched 4 s further back for a twin. |
| 3224342 | Rewritten packets took both carriers, so the hop audit counted each of them twice. | It counts each digest once. |
| 3208628 | One hand-off saw its sibling's frames, and the edge doubled. Flows that passed one hand-off seemed to have lost a copy. | At a doubling edge, two hand-offs' sightings count as copies only if they are over 100 us apart. |
| 3208889, 3216030 | The edge's clock was behind, so it had both copies in the window while a hand-off had only the first. | Arrivals within the clocks' error of the window's end do not count. |

I first ignored every edge that doubles. But two carriers of like delay make an edge look the same, and a unit test of a real leak failed.

## What is left

A site with one stage is still caught lane by lane, unless its probe has no partner and carries TCP. Where a lane sends nothing out through the
leaky probe, another lane shows the leak and this one has false loss: mixes 1017783, 1025221 and 1029247. So has `leaky-mirror` at 1 in 1,
in seeds 27 and 33 of the first 60. 0.4.0 had it in 2 of the first 20. Letting two known hosts count on thin paths changed neither, and was dropped.

With two stages the same happens when the hop samples hold fewer than two of the other lane's misses, or rewriting within the site drowns
them (mix 3102070). I kept two as the least: by my reckoning, one would hide 3% of all loss behind a mirror that drops a frame in 10,000.

A leak on thin traffic is a second truth only in part. In 1,500 mixes that all had a leak, at every rate, 8 had false loss that the checker does not excuse.
Two were on busy paths. In the other six the telltales were few, or on another lane.
