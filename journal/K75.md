# K75: 10 s, case `blackout`

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `blackout`: 17.4 s for 17 groups of rows, and live again in 10.3 s against 5.

Part of `served_late` was the checker's own time ([K78](K78.md)), and [K63](K63.md) is mended. The case has not been run on an idle machine since.
