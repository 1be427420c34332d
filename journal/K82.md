# K82: Memory

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Memory: no budget is built. Every fault case but `dead-probe` passes 1 GiB, up to 1,737 MiB in `second-fault`. Catch-up takes 1.39 times the steady level against 1.25.

**Outage length.** `sojourn bench --fraction 0.25 --cut-sites 10` at 7510b10, one run each on a busy machine: the largest collector took 508 MiB with a cut of 30 s, and 618 MiB with one of 300 s.
It stayed under 490 MiB during the long cut, and peaked in the catch-up. No run of that length without a fault was made, so how much of the growth is the outage's is not known.

With one collector down, the peak at the reference load was 1,062 to 1,121 MiB. No fix has been tried.
