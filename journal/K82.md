# K82: Memory

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Memory: no budget is built. Every fault case but `dead-probe` passes 1 GiB, up to 1,737 MiB in `second-fault`. Catch-up takes 1.39 times the steady level against 1.25.

No fix has been tried since.
