# K56: Alerts missed what a collector counted between its last scrape and a crash

State: fixed.

Found by the project's own runs. It had three parts.

**Above 50 sites a loss alert cleared on silence.** Packets in the pool were taken to show that the path had returned to it. Now they count only if the path's series has gone, or shards have just moved.
After such a takeover, a path that is wholly silent still clears after 5 minutes, not 30. The test is "a path that falls silent keeps its alert, though its pool is busy", in `deploy/prometheus/rules_test.yml`.

**Plain `increase()` misses a new series: no broken promise.** That is how Prometheus works, and the shipped rules allow for it.

**A burst between the last scrape and a crash raised no alert.** For five minutes after a collector has gone or started, each one that is scraped now sums the last five minutes' rows, and exports a gauge for
each path and watch that is beyond a threshold. The rules take its maximum, so nothing counts twice.

| Rejected | What goes wrong |
|---|---|
| The successor counts the last blocks again | It cannot know which were scraped, so packets count twice |
| Collectors tell each other what was scraped | A scrape can be served and not stored, and two Prometheus servers scrape at different times |
| Counters are saved with each commit | It helps only once the machine is back, and Prometheus takes the returning series for a new one, so old loss would fire |

**Cost.** In those minutes, each scraped collector makes three queries for paths and one for each watch, at most every 15 s. The alert comes a scrape later. The conditions stand in the code as well as in the rules.

**Left.** The counters still lack those packets: they promise only to count none twice. A backlog over five minutes old is not recounted.

**Tests.** `test_loss_that_a_collector_counted_and_took_with_it_is_still_alerted_on`, `Routes.RecountTheRowsForFiveMinutesAfterACollectorHasGone`, and a case in `rules_test.yml`. They replace an expected failure
that asked the survivors' counters for packets which it had itself just scraped, and so for a double count.
