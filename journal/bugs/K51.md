# K51: Two causes on one carrier and site at once are one incident

State: no broken promise.

Found by the project's own runs. The promise is that one cause gives one incident, made from final rows, and the same on every collector.

| Case | Why it holds |
|---|---|
| Two causes at one carrier and site in the same seconds | Each gives one incident, which is the same one, and every path that either hit is listed. Rows do not tell them from one cause. An outage that a mild loss swallowed was a bug: [desk-2](fixed/desk-2.md). |
| A lasting reroute | It is one incident, until the new delay is the usual one. |
| An ongoing incident's `id` | It is marked `ongoing`, and only final rows are promised not to change. |
| A suspected outage is not in `outage_minutes` | That figure goes to a carrier as proven time. The same report lists the incident, and counts its seconds as suspect. |
