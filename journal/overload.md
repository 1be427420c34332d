# Overload must not feed itself

The first collector passed every seeded fault test, and then collapsed at the reference load: ten minutes after the
traffic had stopped it had saved 734 batches and refused 64,327. The simulation could not have found it, because work on
its loop takes no time. Each cause below made extra work out of being late.

| What happened | Why | Now |
|---|---|---|
| Links between collectors carried almost nothing | The scan of every shard's probes ran every 20 ms. Once it took longer it ran without a break, and each socket got one read in between. | Only probes with news are scanned, and a paced task rests three times as long as it ran. |
| Busy collectors thought each other dead, and both took every shard | Beats queued behind deliveries, and an echo older than 700 ms meant death. | Bulk data has its own connection. Silence is counted in our own beats, and a late echo that advances is life. |
| Probes sent everything again and again | A report not saved in 1.2 s was refused. | Slowness is no reason to refuse. Under strain the backlog is refused first. |
| Catch-up took ten times the work | A backlog arrives a little faster than real time, and each sliver was judged with the ten seconds around it. | It gathers for up to ten seconds. |
| Readers made it worse | A query for the worst flows judged every waiting second again. | Ranked queries skip those, and one query at a time may judge. |
| A lagging shard never caught up | Its seconds aged into the backlog, the costlier path. The first mend kept them all live, and then old seconds were judged again at every arrival. | A second that came due live stays in the live queue, and nothing else joins it. |
| A returning collector sank the two that carried it | It pulled as fast as they could serve. | A source rests twice as long as each pull took. |

With 20 sites and five cut off for 20 s, one run each, gathering the backlog and sparing ranked queries took collectors
from 3.41 cores to 2.32, their peak from 1,038 MiB to 712, and p99 on the other paths from 3.99 s to 2.95.

## How often to judge

Judging at each of three early checkpoints and at the end did a lossy second four times, and busy lanes nearly always
lose a packet. A second now skips the remaining checkpoints once packets are missing that should have arrived. Overdue
seconds also go ahead of early ones, which come due at the same instant. With 20 sites, one run each, that took 4.56
cores to 3.36 and p99 from 3.03 s to 2.68.

None of this was shown to be the last such loop. Each was found by running a fault at full load, not by reasoning.
