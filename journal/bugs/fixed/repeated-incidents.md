# repeated-incidents: Carrier-wide loss on thin paths was listed as several incidents

State: fixed.

Found by the project's own runs. `incidents_bench 25 12 10 0.004` listed three bursts of 4 to 7.5% loss 7 times too often.

**Cause.** Trouble was the carrier's only if over two paths at each of the worst path's sites showed it, and three elsewhere. On thin paths few stand out. A network of three or four sites has no three elsewhere, so there every fault of a carrier was listed twice or more.

**Fix.** It is also the carrier's if three pairs of sites are alike in their times and share lost, and no site has over two thirds of them. Pairs that share no site at all count only for loss, since an outage would show on the paths between.

| Seed, sites, samples, background | Repeats before | After |
|---|---|---|
| `25 12 10 0.004` | 7 | 0 |
| `28 12 3 0.001` | 5 | 1 |
| `29 6 10 0.001` | 3 | 1 |
| `30 4 50 0.001` | 37 | 0 |
| `31 3 50 0.001` | 20 | 0 |
| `33 20 10 0.002`, `22 40 320 0.001` | 1 each | 1 each |
| Seven other days | 0 | 0 |

As many were found as before, and none was invented. Of the four in 2,002 that remain, three are a few samples taken for the wrong kind, outage or loss. In one, the paths that stood out were just those that two sites' faults would have hit.

**Cost.** Three unrelated losses in the same seconds, of about the same share and on one carrier, are one incident.

**Tests.** `Incidents.ACarriersLossIsOneThoughFewPathsShowItOrItHasFewSites`, `test_loss_on_a_carriers_thin_paths_is_listed_once`. What is left is an expected failure, `test_repeated_incidents_loss_on_the_thinnest_paths_is_listed_once`.

**A later try failed.** On 18 made-up days with 2,574 incidents, 8 count as repeats. Three of those, and the expected failure's among them, are listed once, but as the wrong kind. For the other five, any three pairs of sites
whose loss began and ended within 3 s were taken for the carrier's, unless all shared a site. It mended none on the three days that were tried, so it was dropped.

**How it ended.** What was left is published as a rate in docs/incidents.md. Of 858 planted faults on 12 sites, 3 were listed twice or as the wrong kind at 3 samples a second, none at 10, and 20 with 2% background loss.
