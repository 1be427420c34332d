# K47: One variation beyond its bound, at a probe placed 3 s off among identical packets, could not be replayed or explained

State: open.

**Found** in the project's own runs and reading, up to 0.5.0.

**What we tried.** The run was never kept, so we rebuilt its conditions. The simulation's `split` mode places probes 3 s off. We ran 100 seeds with 30 or 90% of packets identical. No delay or variation was outside its bound.
Five seeds had false duplicates, a missing row or an untrue `tap_missed_packets`, which we did not trace.

Since [K43](K43.md), such a probe marks its axis as assumed, and twins are paired with more doubt. That may have removed the cause, but we cannot show it. There is no test, because nothing that we ran shows the bug.
