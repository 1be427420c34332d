# K21: false loss when one host moves and no answer is sampled

State: open.

The project's own runs found it. Only a sampled answer shows that a single host is elsewhere, and a window of 5 s may have none.

**What was done.** On a path with up to about 400 samples a second, a host that keeps losing packets is looked for among the answers of the last 13 s. In a model-made
capture with five moved hosts at 5 packets a second, false losses fell from 24 to 6.

**Why it stays open.** A host can always be quieter than that. Counts by subnet are rounded to a factor of 4, so they cannot show one host's answers beside its neighbours'.
A subnet that moves just before an outage is unchanged.

**Test.** `LittleTraffic.AnAnswerSecondsEarlierShowsThatAHostIsElsewhere`.

**The open case** is `test_k21_one_host_that_moves_away_is_not_loss`. Only the third site's tap tells it from a host route that drops everything, and reading that would make every lane wait for every site. Waiting only when a host gets nothing is no better: most lanes always have a dead host that somebody polls. The [counts between matches](K19.md) cannot help, since the packets do fail to arrive.

**Designs that were dropped,** none of them built:

| Design | Why not |
|---|---|
| Read the third site where it has reported, and wait for none | Replicas would give different final rows |
| Have the third site's probe tell the far one, through the collectors | Rows would depend on who is cut off, and it comes too late for the first seconds and for files |
| Read all captures in `analyze` | A hub's hand-off sees the same frames while its link to a spoke is down, so that outage would be hidden |
