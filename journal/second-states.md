# Each second records whether its packets got through

## The problem

A timeline had a bit for unsampled packets that vanished, and none for those that arrived. So a silent second of a sampled path could be idle, working or dead,
and the reckoner guessed which. It had a test for chance runs of lost samples, one for gaps in a busy path, and a density of vanished packets that joined two outages.
Each threshold traded one bug for another: [fresh12-3](bugs/fixed/fresh12-3.md) against [fresh15-3](bugs/fixed/fresh15-3.md), [row-availability](bugs/fixed/row-availability.md) against short outages,
and [chance-gap](bugs/fixed/chance-gap.md) against a false `met`. The matcher already found the arrival, and threw it away.

## The design

`match/rows/unsampled` looks for a second's listed packets in the far lists whenever its samples do not show it to be up. The verdict says `passed`, `vanished`, `untold` or
`deserted`, and sheets of version 5 keep that. `results/availability/reckoning` then has one set of rules for every rate.

| Question | Options | Chosen |
|---|---|---|
| What is `passed`? | Any arrival. Or a quarter of all packets, as for samples. | A quarter. With any arrival, a path that loses 90% would be available when sampled and unavailable at 1 in 1. Only argued. |
| Packets missing inside a site | Down, silent or unknown | Unknown, except between lost samples. Down would give every tunnel outages, and silent would read as available. Only argued. |
| One lost sample, and no lists | Proof, or only suspect | Suspect. As proof it brings chance outages back. |
| A watch's time | A timeline in each flow's roll-up. Or one for each watch in the path's. | The path's. Plain flows keep no times, a share of the pool cannot be made from flows' bits, and flows have no hours. |
| A circuit that traffic left | Mark each second in which another carrier has packets. Or mark the one in which a flow moves. | The second. The first costs a sheet a second for every standby, and makes a thin path's pauses unknown. |
| Old seconds | Reckon them anew, or keep the old code | Keep it, in `old_reckoner.cpp`. A sum across the upgrade is split after its last old second. |

The counters had the same fault in another form: they rebuilt outages from seconds that came in any order, on any collector ([counter-order](bugs/fixed/counter-order.md)).
They now add each second's own state. The alerts must then tell an outage from a thin path's stray losses, and do so by how close together the down seconds are.

## What failed

- **Joining an outage's runs over any silence up to 20 minutes.** Lone tries, 150 s apart, stretched an incident of 600 s to 3,600. A run that proves nothing now joins only within ten usual waits.
- **Counting a deserted second as unknown during an outage.** Two of 24 suspect seconds turned unknown where one flow used both carriers. They stay suspect.
- **Tidying old rows.** 0.6.0 printed an `availability` of zeros in a single second whose watch lost its packets. Dropping it changed 232 of 4,787 final rows of a cluster that 0.6.0 had written, so it stays.
  No sum differed: 1,853 of paths at four steps, and 39,672 of flows.

- **Taking every move of a flow for a desertion.** Of 38 lines of a healthy two-carrier network, all `met` under 0.6.0 at 1 in 1, 11 turned `inconclusive`.
  Eight spread a flow of up to 4 packets a second over both carriers, and read 50 to 90% available. Three were the standby of a maintenance window, unknown for the rest of the period.
  Allowing for chance silences mended the eight. A mark on the second in which a circuit takes over (`relieves`) mended the three.
  Going by a long silence before its use, with no mark, would have taken a circuit that works in bursts for a standby.
- **Cutting the deserted second out with a window.** A circuit that traffic came back to 30 s late read available for those 30 s. They are now unknown.

## What it gains

A hub and 12 spokes carried 1, 4 or 20 packets a second each way for 90 s, at 1 in 16. Half the directions were dead for 30 s, so 360 s were truly down and 1,800 up. One run each, in `wan`:

| Links | Release | Available | Unavailable | Suspect | Unknown |
|---|---|---|---|---|---|
| 100 Mb/s | 0.6.0 | 1,479 | 216 | 220 | 0 |
| | Now | 1,788 | 216 | 146 | 0 |
| 10 Mb/s | 0.6.0 | 1,497 | 212 | 195 | 0 |
| | Now | 1,788 | 203 | 159 | 0 |

## What it costs

A hub and 8 spokes, each with an edge and a hand-off, were replayed for 600 s at 1 in 16 into one collector. These are the bytes of stored seconds, flows included, for each direction and second. One run each.

| Packets a second | 0.6.0 | Now |
|---|---|---|
| 0.2 | 6 | 18 |
| 2 | 29 | 85 |
| 10 | 110 | 148 |

So at worst a direction takes about 5 MB more a day. By that rate, 250 sites around a hub take 2.4 GB more for the day that seconds are kept. A full mesh of 250 with 2 packets a second on every
direction would take 305 GB more, on top of 154. Neither was run. Most of such a sheet is its probes' names, which a legend shared by a block would save.
