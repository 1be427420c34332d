# K57: With over three collectors the status of other shards can be 250 ms old, so it may call a replay finished too early

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. With over three collectors the status of other shards can be 250 ms old, so it may call a replay finished too early.

No fix has been tried since.
