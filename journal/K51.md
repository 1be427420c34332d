# K51: Two causes on one carrier and site at once are one incident

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Two causes on one carrier and site at once are one incident. A lasting reroute is one for up to three hours. An ongoing one may change its `id`. A suspected outage is not in `outage_minutes`.

No fix has been tried since.
