# K56: Metrics miss what a collector counted between its last scrape and a crash

State: open.

Found by the project's own runs. It had three parts.

**Above 50 sites a loss alert cleared on silence: fixed.** Packets in the pool were taken to show that the path had returned to it. Now they count only if the path's series has gone, or shards have just moved.
After such a takeover, a path that is wholly silent still clears after 5 minutes, not 30. The test is "a path that falls silent keeps its alert, though its pool is busy", in `deploy/prometheus/rules_test.yml`.

**Plain `increase()` misses a new series: no broken promise.** That is how Prometheus works, and the shipped rules allow for it.

**Counts between the last scrape and a crash: open.** A burst that lies wholly in that time raises no alert. The API and incidents have it. These were weighed, and none was built:

| Option | What goes wrong |
|---|---|
| The successor counts the last blocks again | It cannot know which were scraped, so packets count twice |
| Collectors tell each other what was scraped | A scrape can be served and not stored, and two Prometheus servers scrape at different times |
| Counters are saved with each commit | It helps only once the machine is back, and Prometheus takes the returning series for a new one, so old loss would fire |

**Test.** `test_k56_loss_that_a_collector_counted_outlives_its_crash`, in `tests/known`.
