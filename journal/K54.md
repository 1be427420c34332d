# K54: `wan` rows omit tunnelled traffic

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. `wan` rows omit tunnelled traffic. Only `unseen` beside them says so, from 1% up, and up to a minute stale in the stream. The metric is another estimate, tested only to 6%.

No fix has been tried since.
