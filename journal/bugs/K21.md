# K21: false loss when one host moves and no answer is sampled

State: fixed, and a limit where no tap sees the host.

The project's own runs found it. Only a sampled answer shows that a single host is elsewhere, and a window of 5 s may have none.

**What was done.** On a path with up to about 400 samples a second, a host that keeps losing packets is looked for among the answers of the last 13 s. In a model-made
capture with five moved hosts at 5 packets a second, false losses fell from 24 to 6.

**Why it stays open.** A host can always be quieter than that. Counts by subnet are rounded to a factor of 4, so they cannot show one host's answers beside its neighbours'.
A subnet that moves just before an outage is unchanged.

**Test.** `LittleTraffic.AnAnswerSecondsEarlierShowsThatAHostIsElsewhere`.

**The open case** is `test_k21_one_host_that_moves_away_is_not_loss`. Only the third site's tap tells it from a host route that drops everything, and reading that would make every lane wait for every site. Waiting only when a host gets nothing is no better: most lanes always have a dead host that somebody polls. The [counts between matches](fixed/K19.md) cannot help, since the packets do fail to arrive.

**Failed attempt.** It was built and run, and not kept. A probe named, among its `outside` ends, the destinations of frames between two other sites. When a host lost two packets and got
no more while its path worked, the verdict waited for every other site's probes, and gave `address_moved` if one named that host.

| Case | Lost before | Lost with it |
|---|---|---|
| The open case, in `analyze` | 500, all false | 1 |
| [K100](K100.md)'s subnet, in `analyze` | 500, all false | 1 |
| A dead host whose packets pass a hub's hand-off, in `analyze` | 1,500, all real | 1 |
| A dead host, on a collector, with the third site's probe off | 15 of 15 seconds final | 5 of 15 final |
| The open case, on a collector, with all three probes | Final, with false loss | Not final within 120 s |

So it hides nearly all of a real loss behind a hub. By reading, the last line fails because a collector gives its matcher only the input of the lanes that it judges. Mending that would not help the line before it:
one dead host would tie a lane to every probe of the network, against the promise that a missing probe delays only its own paths.

**Designs that were dropped,** none of them built:

| Design | Why not |
|---|---|
| Read the third site where it has reported, and wait for none | Replicas would give different final rows |
| Have the third site's probe tell the far one, through the collectors | Rows would depend on who is cut off, and it comes too late for the first seconds and for files |
| Read all captures in `analyze` | A hub's hand-off sees the same frames while its link to a spoke is down, so that outage would be hidden |

**End.** The third site names the host, and the far probes get a [notice](../notices.md) of it. A hub is told apart by its two hand-offs, or by naming packets that arrive. The tests and the two truths are in `tests/system/test_leaky_taps.py`.
