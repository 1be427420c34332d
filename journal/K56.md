# K56: Metrics miss what a collector counted between its last scrape and a crash, and plain `increase()` misses a new series

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Metrics miss what a collector counted between its last scrape and a crash, and plain `increase()` misses a new series. Above 50 sites a path's loss alert also clears on silence.

No fix has been tried since.
