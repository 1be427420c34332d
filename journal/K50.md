# K50: Incidents are missed on thin paths

State: no broken promise.

Found by the project's own runs. `incidents_bench 24 40 10` finds 132 of 143. The promise is of what one path shows: an outage of 4 samples, or loss that is e^20 times likelier than its background.
I counted the samples that each miss had lost.

| Misses | Lost samples | Why |
|---|---|---|
| 5 outages on one path | 0 to 2 | Under 4. The bench has no vanished packets, which would make some of them suspected outages. |
| 2 bursts on one path | 0 and 1 | Background loss gives as many |
| 3 | | Listed, with an end over 2 s off |
| 2.2% for 8 s at one site | 108, over its 78 paths | No path stands out by itself |

Only the last could be found, by a test across paths. That needs every path's stray losses sent to the collector that answers, and was not built. Its rows, and any report on them, have the loss.

The kinds that are never listed are those that docs/incidents.md names as not found.
