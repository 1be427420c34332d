# The clock rules in detail

[The manual](../docs/clocks.md) says what an operator does and sees. These are the thresholds and exceptions behind it, as of 0.7.0.
[clock-bounds](clock-bounds.md), [slews](slews.md), [wrong-sources](wrong-sources.md) and [cheaper-clocks](cheaper-clocks.md) say why they were chosen.

## Sources

Where a pcapng capture counts time in units over 1 µs, its unit is added to the error. So is the tick of a coarse clock that is not declared, once frames are seen to share stamps, or gaps of twelve lengths are all multiples of it.
Both also count as an error of the packet's place on the axis.

chrony gives no time while it is unsynchronised, in `local` mode, or four updates (and at least 8 s) after it last heard
from its source. If the source answered its last poll, updates are counted by the polling interval, should that be longer.

After a change to or from `declared`, the probe has no source until it is restarted.

### Holdover and distrust

When a source is lost, the probe carries its last reading forward at the rate that it measured. The error grows by
`holdover_drift_ppm` plus the uncertainty of that rate, so with the default of 5 a path is degraded after about 30 s.
Traffic caps the growth.

If a new reading misses where the surest of the earlier ones leads, one of them was wrong. The probe then reports no anchor until the
source has agreed with itself for a minute, and its status says why. A source with another `path` starts afresh. Batches carry the anchor or its absence, so any
collector reaches the same bound from them.

## The time axis

A probe with no source takes its stamps as they are while they lie within 25 ms of the collectors' time.

A stream is tied to the machine's clock by its least late frame. A writer that stalls or falls behind therefore moves
nothing, but one that is always late by the same amount looks like a clock that is slow. So does one that is late from its
first frame until the tie settles, which takes 0.6 s in which the probe is reading. Nothing tells the two apart, and the probe takes the clock to be slow, since most streams with no source have a wrong clock.
So it places the packets late by the writer's lag. If the writer then catches up by over 300 ms, that is a `clock_step`. A source avoids this.

The probe follows the axis by making batches up to 25 ms longer or shorter, and leaves stamps unbent. If it finds itself
more than 300 ms off, it skips ahead or waits, and that time is unknown. With no collector in reach it goes on sealing,
and its error grows by `max_drift_ppm`.

| Case | Rule |
|---|---|
| A collector starts | It lends no time until it has heard the others, and stays outvoted if they then fail. If for 3 s it reaches at most one, it lends its own as unconfirmed. |
| The time is unconfirmed | As for a file, a missing packet is lost only where others arrive in time, or did so just before a blackout. A probe keeps a confirmation that it had, while the time agrees with it. |
| All collectors are off by under about 300 ms | A probe with a source adds the difference to its own error on the axis. |
| A stream's declared stamps are over 250 ms off, and its machine's clock is right | If they are ahead, they count as a wrong source. Stamps that are behind may be a late writer's, so only traffic both ways shows it: missing packets are `clock_uncertain` while none arrives in time and one direction's arrive before they leave. |

## Steps

| Where the clock steps | What happens |
|---|---|
| On an interface | Stamps are converted to the machine's raw crystal clock, which neither steps nor slews. Batches around the step count for loss and give no delay. |
| In a stream, by more than 20 ms forward or 100 ms back | The same, with the step's size taken from when frames arrive. |
| In a stream with a source, by less | The source's next reading shows it. Batches since the last good one give no delay, and the source is [distrusted](#holdover-and-distrust). |
| In a file, or by less in a stream with no source | Traffic shows it, as one direction slowing and the other speeding up at once. If only one direction has packets on both sides, a sudden, lasting jump in its delay is taken for a step, so a change of route widens the bound too, though no step is claimed. The bound of that second widens to cover both sides, also for the site's other clocks with no source, unless their own traffic shows no step. |
| The same, and soon back again | Traffic shows a run of packets at another level: two faster ones or three slower, unless the other direction is level just then. That run gives no limits, and the bounds of its seconds grow by the step. They grow too, though its limits stay, where only some packets of a run are far faster, a hop that runs the other way bears it out, or one packet the other way, in the run or next to it, moved as far. Packets that take another carrier look the same, so where a neighbour has a source, a run across the WAN of under 100 ms counts only if the hop to that neighbour shows it too, or the WAN shows it plainly both ways and that hop does not deny it. |
| With `declared` | The declaration was false. Skipped time on an interface is unknown. |

## Slews

chrony corrects a clock at up to 83,333 ppm. An interface's stamps are on the raw crystal, and are not affected. In a file or
stream with no declared clock, one direction seems to speed up while the other slows down. Limits from where that may have begun are left
out, unless the other direction has packets there that show no such thing. Where both directions show a slew, every bound within the window of a verdict,
about 3 s each way, grows by all that the clock moved, or is null. So it does where one direction shows a slew just before the other's first packet or after its last.
A slew too slow to outrun the drift, such as ntpd's 500 ppm, shows on a LAN hop, where no steady rate then fits both directions.

Finding no slew proves nothing, since a queue, a change of route or a gap can hide one. So a file or stream with no source has tight bounds only
where packets **show** its clock to be steady: the fastest packets of some direction stay level throughout. Four packets are the fewest that can.

| What the traffic does not show | What grows |
|---|---|
| That the clock was steady while the second's packets passed | The variation's bound, to four times the least movement that any direction leaves open, and at most by a tenth of that time. So on one-way traffic a queue or a change of route widens it too. A small movement also allows for drift the other way first, and a contradiction for a slew of 500 ppm throughout. |
| That it was steady from the limits to those packets | The delay's bound: to the slower of the two nearest packets, or by 100,000 ppm beyond the last one. A hop does not show it if its very first or last packet is among them, and is 0.2 ms slower or faster than those beside it. A slew that moves only those packets, and by less, passes for a queue: they may then lie up to 0.2 ms outside either bound. |
| That no slew of 500 ppm began or ended between two packets of a hop | The delay's bound: to the chord between them plus 125 µs for each second that they are apart, or by 500 ppm beyond the last one. The first 20 µs are taken to lie within the hop's own delay. With a 50 µs hop at each end, a path's bound is about 118 µs at 100 packets a second each way, 155 at ten, and 700 at one. |
| Anything of the rate that a site's clocks share, where none has a source | Both bounds of its hops, by a tenth of the longest delay |
| That such a site's clocks did not all step while one packet was on a hop | Both bounds of that hop, by as much as its slowest or fastest packet stands out from those over 100 ms away, if that is 0.2 ms or more |

Where a packet reaches two probes and their clocks cannot tell which had it first, the variation's bound is twice the delay's.
If either of two probes may have had it first on its way *in*, as over two carriers, it is not timed. Nor is a lone arrival in a flow whose packets arrive twice, if that tap was blind while it was under way.

## How a bound is found

Each packet gives one limit: when the sender's clock read its first stamp, the receiver's read no more than its second,
less any declared minimum delay. Away from that instant the limit loosens by both clocks' `max_drift_ppm`. Between two
limits it follows their chord, which cancels a steady drift. Anchors give limits on true time from both sides.
Shortest paths through all the limits around a second give the earliest and latest that each clock can have read. The
figure is the middle of that interval, and the bound is half its width.

Each batch also carries a few digests from all of the site's traffic, so a quiet lane still knows its LAN hops. The
kernel now and then stamps a frame very late, so an interface's limits are taken by a vote of at least three packets.

### Contradictions

A few packets that are over 2 ms faster than all the others are taken for wrong pairings, and left out of the evidence.
Where the sending tap was blind, that is up to a fifth of them, a packet that no other confirms, hop samples from the spell, a packet that arrives twice, and close runs that may lack their first packet.
Several that agree, and that all arrive before the rest, are kept: the clock may have stepped after them. With a free clock one is enough, if its tap was merely off, and too long before for a twin to be under way.
One that seems to disprove a source does not count if the same bytes also left earlier, if any tap of its stage was blind, or if another hand-off may have missed its copy under 1 ms before, unless three or more, and three in four, do.
Where packets come over two carriers, a hop sample does not count if the edge may have seen it twice, the first time in an earlier batch than the hand-off's.
Otherwise, if packets seem to arrive before they left, some claim is false. Sojourn drops every source or minimum delay that could
alone be the cause, or all of them if none could, and solves again. The bound widens and the suspects are named. Nothing
is clamped.

A source that is ahead makes one direction of a hop slow, and only the other direction exposes it. So if all of a second's packets take over 5 ms between two
sources at one site, and none of that lane has come back, the row waits for the loss wait and consults the hop samples of every lane.

### A source that its site contradicts

A `wan` row waits for no edge, and a thin or one-way lane may have no packet that exposes a wrong source. So collectors also compare each site's edges and hand-offs once a second,
by the hop samples of all lanes over the last 14 s. A hop is contradicted if three or more of its packets, and three in four, arrive before they left, or all its latest do, for 100 ms or more.
Both of its probes then get a [notice](../docs/leaky-taps.md#how-other-lanes-hear-of-it), unless another hop, which takes under 100 ms, bears one of them out.

| The source is wrong by | On every lane of its probe |
|---|---|
| Any amount | It is dropped and named, so bounds rest on traffic alone. Packets that seem to come from nowhere accuse no tap or address: the reason is `clock_uncertain`. |
| Half the loss wait or more | A missing packet is `clock_uncertain`. |

Rows heed the notice from the first second whose packets give it:

| The probe | Its rows wait for |
|---|---|
| Is live, and all of its site have reported the second without contradicting it | Nothing more |
| Is live, and is contradicted, or another probe of its site is late or dead | The whole loss wait, in which the notice reaches its batches |
| Read a file, or was out of touch | Its review |

### Sites that contradict each other

A live probe checks its source against the collectors' clocks. In a file nothing does, and all of a site's probes may be wrong alike.
So if three or more packets between two sites' probes, and three in four, arrive over 250 ms before they left, every unchecked probe of both sites gets a notice. It names the other site, and the lead.
Such packets do not tell which site is wrong. Each lane of either site therefore treats the notice as above, unless its own two ends seem to agree:

| The notices | The lane's ends are taken to agree |
|---|---|
| One site contradicts both ends alike | Always |
| A single third site contradicts an end | If a packet of the last 14 s took under 650 ms, or the lane is in a blackout that the lead cannot explain |
| Several sites do, or the other end does | If a packet of the last 3 s took under 650 ms, and the lead is over that or would have it arrive before it left |

Scouts read 14 s back, so they cannot measure a larger lie. It shows as a busy lane whose sites see flows with the same server or client, and no packet in common, as a device that changes every packet would.
On any lane of those two sites, a missing packet is then `inconclusive` unless another has crossed in the last 14 s.
So is one that lies beyond a capture's stamps, from 15 s before that shows until a day after. Between files with declared clocks, a device that edits every packet of a lane therefore gives `inconclusive` too.

`analyze` measures such a lie. If traffic passes between two sites whose declared clocks no chain of lanes shows to agree, it reads the captures once more and compares them whole.
Two that overlap, and stamp three or more shared packets and 99 in 100 over 12 s apart, get a notice for all their time. A warning gives the offset.

## Two truths

`src/clock/excursions_test.cpp`, `src/clock/solver_test.cpp`, `src/emulator/check/second_truth_test.cpp`, `tests/system/test_doubtful_clocks.py` and `tests/system/test_wrong_sources.py` build the pairs behind
[the manual's assumptions](../docs/clocks.md#what-the-bound-assumes).

| Choice | Why |
|---|---|
| Sites that disagree a little are trusted on their other lanes | Nothing tells which is wrong, and doubting both would degrade good clocks |
| A replay's early seconds are `not_capturing` | They are final before any report that could show the lie is read. `analyze` tells the two apart. |
| A frame under 260 ms out of order is believed | A writer of several interfaces holds true frames back that long |
| A hop's first or last packet may be 0.2 ms slow | Doubting it would cost thin hops their bounds whenever such a packet waited |
