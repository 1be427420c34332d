# Final figures that stay

The last wrong answers among those made from rows: incidents and totals that changed after they were final, and incidents that were joined or hidden. All figures are of one run, on a busy host.

## Final incidents

On thin paths that always lose 2%, 17 differences showed among 1,027 final incidents when later hours were added. Waiting longer [had not ended that](incidents-that-say-what-they-lack.md). Reading the search gave three ways for later seconds to reach back:

| Way | Change |
|---|---|
| Evidence for a burst gathers over hours on a thin path, so a burst appears in time that had settled | The search goes hour by hour. It looks again only at the last five minutes of the hour before, and at bursts that reach them. |
| An hour's lesson ended with the path's last sample, or with the hour if a later one came | It ends with the hour's own last sample. |
| A long episode takes paths from a short incident that it overlaps, once it has grown stronger | The short one is provisional until the long one has settled (`rests_until`). |

They were measured only together. Made-up days of 4 sites, seeds 1 to 50, were cut after one, two and three hours, and what each cut called final was compared with the whole six hours:

| Samples a second, background loss | Old enough to be final | Called final | Changed, or came later |
|---|---|---|---|
| 10, 2% | 2,071 | 1,965 | 0 |
| 1, 2% | 1,709 | 1,455 | 0 |
| 100, 2% | 1,998 | 1,990 | 0 |
| 10, 0.5% | 1,964 | 1,937 | 0 |

So up to 15% wait longer. A lasting outage keeps loss and outages at its two sites provisional until it is over.

Searching by the hour had been set aside as too dear. It is not, since each hour is searched once, and a burst that has lasted two hours is not searched from its start again.
A mark on each path whose evidence is still gathering would have kept the old search, but episodes are stored and cross between releases, and one such path would hold up every incident for hours.

**It changed what is found at 2%.** `incidents_bench SEED 12 10 0.02`, seeds 101 to 106, finds 777 of 858 where it found 761. It lists 38 twice or as the wrong kind, from 20, and invents 13, from 9.
In the seed that was read, two false incidents of a whole day had swallowed real and false ones alike. Now the thinnest paths' steady loss is listed in pieces. With 0.1% of background loss, at 3, 10 and 320 samples a second, all 18 days score as before.

## Bursts in a long loss

Two tries at [auditor-5](bugs/fixed/auditor-5.md) had been undone. The bursts that were still taken in did not pass for a carrier's loss: they only shared a site with the long one. Their paths were busy, and clean for the other 597 s.
A path is now left out if all its bursts together are far shorter than the loss, it would have shown that loss plainly, and its share is at least a third as high. The last condition keeps a path with milder loss, of which only the worst moments stand out.
Of 6,000 bursts none is taken in, from 375. Alone, it changes no score of the six days at 2%.

## A tunnel's loss beside the carrier's

With 30 lost samples in `wan`, 480 lost packets cannot be told from 704, and the excess was dropped as a repeat. Both truths fit, so it is now listed as `suspected`, if it is clear of the chance in `end_to_end`'s own samples.
A lower bar on the joint error would not do: that case has e^3.3, and bursts are suspected from e^8. The price is a suspected twin for some of a carrier's losses under a tunnel. Its rate was not measured.

## A partial failover

It was listed only once it was back, for fear of sprayed flows. But the verdict already records that an idle circuit took flows which another had just carried. What that leaves open is a sprayed flow whose first second happens to use one circuit.
So the other circuit must have been in use for over 5 s longer. It has no episode and so no row, which costs one more reading, of those directions alone. A move that is not back stays provisional, since its return changes its end.

## A total that went back

A total is final if no collector's digest lists an open second, so a late digest made it provisional again ([carter-8](bugs/fixed/carter-8.md)). The wait of 750 ms was a guess at their age, and was skipped if a stale digest listed a holdup.
Each digest is now dated by the echo that came before it, and a report waits until all are newer than its question. After 3 s it says that it cannot tell, and the command tries another collector.
Asking for digests with each status would be quicker, and would cost every reader. A provisional total behind a holdup now waits for the next digests, about half a second. A report with no total no longer waits at all.

## A stream that may have skipped rows

[B61](bugs/B61.md) was seen once, with no record. These could skip a row, and each is guarded:

| Way | Guard |
|---|---|
| A piece in memory lacks the reader's site, since nobody wanted it then | A reader is served from memory only if every piece from its place on has its site. |
| Pieces have a hole | Each begins at the place where the last ended, and all go when that place does. |
| A shard is out of reach as the collector takes its first place | It takes none until every shard has answered. |
| A page is cut inside a block | Pages hold whole blocks, and a cursor is a height in each shard. |

No test had the API's stream on real collectors: the simulation's follower asks below it, and the stream's unit tests use a made-up cluster. `ClusterReaders` now follows it with four readers that change collectors, while collectors are killed, paused and cut off. No row was skipped or repeated in 36 seeds, of which six are kept.

## Undeclared groups

A collector forgot them when it restarted. A field in each batch and row would put the fact in backups too, but a site that sends only multicast has no row to hold it, and the note is one word in a report. So each collector saves the seconds in a small file, and digests pass them on. A restore loses them.

## A dead hand-off beside a healthy one

The healthy carrier's line said "no hand-off saw some packets". Dropping those packets from that line was weighed, and not done: while one hand-off is blind, `egress` cannot tell its packets from those that pass the other inside a tunnel. The range stays, and the reason names the probe that is lacking.
