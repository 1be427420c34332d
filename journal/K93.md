# K93: `served_late` lets an outage's second trail by 1 s, and an `unavailable` with only a shard's number excuses every path

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. `served_late` lets an outage's second trail by 1 s, and an `unavailable` with only a shard's number excuses every path. Flow rows meet the truth for a run's last 2 s only. Each case on machines ran once.

No fix has been tried since.
