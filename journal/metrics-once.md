# Counting each packet once in Prometheus

Three replicas hold every result, and any collector can answer for all of them. Metrics must still add up.

| Option | What goes wrong |
|---|---|
| Every replica counts its shards | `sum` triples. Dividing by three is wrong whenever a replica is down. |
| Every collector counts everything, read with `max` | Collectors start at different times, so `max` jumps between counters. Anyone who writes the usual `sum` gets a multiple. |
| The preferred replica counts | During a failover two collectors believe that they lead, or none does. |
| Whoever wins a block's swap counts it | Chosen. etcd allows one winner a block, so the sum is right with no further agreement. |

The price is an undercount, never an overcount: a collector that crashes loses what it counted since its last scrape.
The API has the exact figures.

Delay is exported as sums and counts and not as gauges of percentiles. A gauge stays behind on the old proposer after a
failover, and shows one second in fifteen. Histograms would multiply 1,560 directions by their buckets. The alert still
needs the 99th percentile, but only against one known threshold, so the collector counts the packets above that
threshold: the percentile is breached exactly when they exceed 1%.

## Unknown must not clear a loss alert

A rule of the form `lost / decided > limit` resolves when a tap goes blind, because the ratio becomes NaN, and that is
just when an outage is most likely. The rule therefore keeps its own firing series alive until decided packets show that
the loss has ended. The `keep_firing_for` setting would only postpone the false all-clear. The promtool test runs an
alert through ten minutes each of unknown, silence and no scrapes.
