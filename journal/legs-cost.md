# Legs at the cost of plain packets

**Problem.** Half of the backbone load crosses a hub. With 70% of flows sent through one, `matcher_bench live` took 2,555 ns a record, against 312 for the same traffic sent direct.
Every packet was traced by itself into a `Packet` for each step, and every record on the way had a sorted remark for its hop limit.

## Where a hub's records are joined

| Option | Outcome |
|---|---|
| More cells in the groups of the path's ends | Argued. Every lane's groups would grow, a hub's records would begin groups that the rules take for strangers, and `end_to_end` must not depend on them. |
| A stage for each remainder of the hop limit | Argued. It saves a crowd for each packet, but all joining was 8% of the matcher's time, and every reader of the way would need four cells. |
| An ordinary track of their own, looked up by key | Kept. It is the same code as any join. Plain steps go through the same picker, clocks and rows as other segments' plain packets. |

A plain journey is a list of stops, of any length up to three hubs: seen once at each end, and once on each side of each router. Only the rest are traced.
They are read by what plain ones show, so the last plain step of their own flow at each probe is learned, and one for each two probes.

## What each change gains

`matcher_bench live` on 8 sites with `packets_per_second = 400000`, 100,000 flows, 2% identical packets and `flow_share = 0.7` through one hub. Three alternating runs on a busy machine, in ns a record:

| Step | Runs |
|---|---|
| Before | 2,728, 2,046, 1,809 |
| [Twins are told apart](legs.md#a-third-pass), so few legs wait for the next second | 1,352, 1,224, 1,225 |
| Plain journeys, and hop limits in sightings | 419, 767, 455 |
| The four steps below | 871, 489, 413 |
| The same traffic sent direct | 367, 252, 387 |

That benchmark asks for each second only a few times, and shows nothing of the next steps. Real collectors do. Millions of instructions in `judge_legs`, under `count_work`:

| Step | Load | Before | After |
|---|---|---|---|
| Remember which other seconds a leg waits for. One second had been followed 31 times. | 3 sites, 7 s | 3,104 | 2,032 |
| A blind tap makes only the steps that may have passed it unusual | The same | 2,032 | 1,280 |
| Find a journey once, and not at each of its three steps | The same | 1,280 | 992 |
| Do not judge an unsettled `wan` again in the same call | 4 sites with watches, multicast and NAT, 9 s | 2,542 | 1,777 |

The first two gain most where a tap is blind, as all are before such a short run begins.

The rows were the same, but for the order of a segment's flow rows, on six sets of captures. The 402 mixes of [legs.md](legs.md) scored as before.

## What is left

- A second's legs may need `wan` of the second before or after. If that is not yet judged, it is judged for them and again for its own rows.
- Each try surveys 192 packets each way, which is about a tenth of the legs' cost at 4,000 samples a second, and more on thin lanes.
- Copies over two carriers, hubs that bridge, a NAT at a hub, and multicast past two hubs are still traced one by one.
