# K76: 10 s, case `overload`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `overload`: at least 60 s after it has ended, and about 100 s until all is final. Seed 950033 with `--mode overload` takes 26 s.

No fix has been tried since.
