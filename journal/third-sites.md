# A path through a third site is no one carrier's

**Problem.** On a rig of network namespaces, north reached ops through a hub. The hub's probes saw those packets and ignored them.

| Truth | At 6e159774 | Now | Mended by |
|---|---|---|---|
| Both legs are Red's, and the hub's router drops 3% | Red is `breached`, with an incident | Red's own lines lose nothing, and it has no incident | The word from the hub |
| The second leg, Blue, is down, and ops has another circuit from Red | Rows name Red alone | Rows name Red and Blue | The word from the hub |
| Red drops 5% from north to the hub, and Blue 5% from ops to north | One incident, on Red | One on Red, and one on Blue + Red | Grouping |

**The word from the hub.** A verdict reads only its two sites' saved input, and must not wait for a third. So the hub's status lists the pairs of sites that pass,
a collector tells the source's probes, and they write it into their batches (`src/batch/transit.h`). These were argued, and not built:

- Letting the judging collector read the hub's status would make a verdict depend on when it was computed, and judge a backlog by today's routes.
- Hop limits cannot tell a hub from the carrier's own routers.
- Naming all of the far site's carriers in an outage would take every outage of a two-carrier site away from its carrier.
- The frames kept for finding moved subnets are one a millisecond, so a busy hub would miss a thin path. Each pair of sites has its own mark instead.

Only hand-offs on a carrier by which the hub saw the path are told, unless the hub saw it on none of the source's. So a direct standby keeps its own line.

**What it costs.** The word takes about two statuses to go round, and outlasts the last packet by 3 minutes. `analyze` has no such lag.

**A probe that has not heard.** A replayed hub that lost 20 of 140 packets still gave Red `breached`, and so would a probe that restarted out of reach.

| Option | Outcome |
|---|---|
| Read the word in all the batches that the verdict reads | Built. A loss waits 2 s by default, which the word has for going round. |
| Put it in the source probe's review, as that closes | Built. A review is saved input, so replicas agree. It goes by the statuses heard since the second, and so errs towards shared. |
| Make every second of a backlog wait for that review | Built at the second try. At first only seconds with loss, or with delay over a limit, waited. But any delay can become an incident, which then named the first carrier alone. |
| Keep the word in the probe's folder | Argued. It helps neither a replay nor a path that takes the hub while the probe is out of reach. |

**Grouping.** An incident took in any path that crossed its carrier, whatever else it crossed. Now its paths all cross the same carriers.
A carrier's loss that also hits shared paths is therefore two incidents, though [its outage is one](bugs/fixed/B143.md). Letting a shared path join if it enters at the same hand-off would still bill the first carrier for a second fault of the same time.
