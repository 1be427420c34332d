# Incidents that say what they lack

Model testers found that the rows were right and the list made from them was not. Each case is below, with the options that were weighed. All figures are of one run.

## A finished incident changed

Usual loss is learnt from the whole hour, so a later second can change an earlier incident. Two attempts to learn only from the past had already failed ([B65](bugs/fixed/B65.md)).
So an incident is now `provisional` until its hour is final on every path. `ongoing` was not reused: users read it as "still broken", and a failover that ended a minute ago is not.

How long is long enough? Made-up days of 4 sites were cut after one, two and three hours, for 25 seeds. The incidents that each cut called final were compared with those of the whole six hours. An incident that changed counts twice.

| Final at the end of the hour that holds its end plus | 1 to 320 samples a second, up to 0.5% of background loss | 10 samples a second, 2% |
|---|---|---|
| 2 minutes | 0 differences in 4,010 | 37 in 1,119 |
| 10 minutes (chosen) | 0 in 3,729 | 17 in 1,027 |
| An hour | 0 in 2,109 | 10 in 608 |

Waiting longer does not end the last column. In the cases that were read, a thin path's steady loss is listed as a burst of most of an hour, whose search runs on into later hours, and such a burst takes paths from its neighbours.
**A wrong guess:** that spates were the cause, since their usual rate is divided by a time that grows with later hours. Bounding that time changed none of these figures, and was dropped.
Freezing bursts hour by hour was not built. It would search a calm month over and over, and grouping could still take a path from a frozen incident.

A brief blind spell after a path's last sample could turn into an incident whenever the path sent again, even weeks later. It now looks only as far as the end of the provisional time.

## Counts from outside an incident's time

An episode has one count, and not one for each second. For a thin path whose episode stray losses had stretched ([roles-2](bugs/fixed/roles-2.md)):

| Option | Trouble |
|---|---|
| Take its counts in proportion | A guess that passes for a count: 12 losses in 38 s would give 2 to an outage that probably had 10. |
| Widen the counted time to hold it | True, but an outage of 5 s is then counted over 38 s. |
| Leave its counts out, and mark the path | Chosen where most of the episode lies outside. Other episodes widen the counted time, which used to claim at most a second on each side. |

## Missed incidents

A detector misses some, so the answer names the paths where it may have. A mark in each path's episodes would have cost no second reading, but episodes are stored and cross between releases.
So the route sums the period's paths as well, and the legs from two hours before. "Thin" is the search's own 20 samples a second. Reports and the overview do not ask.
On 60 sites with hubs, a minute into the demo and on a busy host, the answer took 0.49 to 0.69 s, against 0.16 to 0.31 s with `unjudged=0`, in three runs each.

## Three cases from a real kernel's traffic

| Truth | Was listed | Cause | Now |
|---|---|---|---|
| 89% of a path fails over for 20 s, and its multicast stays | A move away from the standby that never ends | Only a circuit that falls silent starts a move, so the way back was the first sign | 21 s, "Some traffic moved from Red to Green" |
| A box drops all that enters its tunnel for 20 s | 14 s, from 7 s in. A flow lost 5,629 of 6,999. | `egress` is unknown while the tunnel's last frames may hold the packets, and three quarters of the time "explained" `end_to_end` | 20 s. The flow lost 10,166 of 10,501, counted with the second on each side. |
| A box drops 20% of the voice while the carrier drops 2% | One incident, on the carrier | Half as many losses "explained" `end_to_end` | Two. The second names the voice flow first. |

A partial move is listed only once it is back. While it lasts, the standby's seconds are the same as when a flow starts to be sprayed over both circuits.

Only `egress` takes the longer time of `end_to_end`. It has the same edge probe, and names no carrier. Beside any other segment the longer outage is listed by itself, so that a carrier answers only for what its own rows show.

The excess of loss must meet the bar of a burst, given the sampling of both rows. With the tunnel's frames at 1 in 16, the same fault is still hidden: 30 lost samples cannot tell 480 packets from 704.

## Hubs

On 60 sites, a hub dropped 30% in transit, and a second incident blamed a carrier for multicast whose way was guessed. Those legs are now `way_unknown`, which left "31.4% loss on 105 paths" with no place.
Such paths are now noted, uncounted, in the incident of a hub on their way that lost as much at the same time. An incident on a carrier takes in none.

A carrier lost one site's packets on their last legs, and read as "to and from north". That is true of the legs, and both truths fit, so the summary keeps it and adds "all from site009".

## "Bad clock" at healthy sites

In 170 s of the demo, the status named edges at three healthy sites. They have no source, and take their time from each lane's own packets, so a thin second can leave 400 to 500 µs. The rows were right, and the console's headline was not.
