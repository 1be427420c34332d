# K66: Behind readers who never read, a large ranking or a new stream of flows waits 3 s for every 48 MiB, and may time out

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Behind readers who never read, a large ranking or a new stream of flows waits 3 s for every 48 MiB, and may time out.

No fix has been tried since.
