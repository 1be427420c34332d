# K49: A healthy path that works in bursts is never `met` unless sampled 1 in 1, since its pauses are suspect time

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A healthy path that works in bursts is never `met` unless sampled 1 in 1, since its pauses are suspect time.

No fix has been tried since.
