# K32: An idle or sparse stream whose writer first stalls beyond the loss wait as a packet passes gives false loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. An idle or sparse stream whose writer first stalls beyond the loss wait as a packet passes gives false loss.

No fix has been tried since.
