# K43: A probe with no source that hears only a wrong collector clock follows it and can show false loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A probe with no source that hears only a wrong collector clock follows it and can show false loss: one of two collectors, or one that starts and for 3 s reaches at most one peer. If all are wrong alike, rows fall in the wrong seconds.

No fix has been tried since.
