# Aligned slots, and logic that is handed its world

Two decisions were made before any code, because every module leans on them. Neither was measured against a built
alternative: the reasons below are arguments.

## A batch is a slot

**Problem.** The probe must fix each record's second once, batches must tile time so that completeness is evident, and
the delay estimator needs stamps from a clock that nobody bends. A probe with no clock source learns its offset slowly
and must keep correcting it, which pulls against the last of these.

| Option | For | Against |
|---|---|---|
| Batches with free start and end, records stamped in axis time | The obvious reading of the design | Every correction bends the stamps, which breaks the estimator's 1 ppm assumption. Completeness is interval arithmetic. Two runs of one probe can overlap in part. |
| Two stamps a record, raw and axis | Simple | About 2 more bytes on a budget of 10 |
| One batch for each 250 ms slot of the axis, stamps left on the probe's own clock | A batch's name is (probe, slot). Completeness is a set of integers. Two runs clash on a whole slot or not at all. | A steered batch is not exactly 250 ms long, so everything downstream must read its length. |

We took the third. The probe steers by making a batch slightly longer or shorter, so a record's second is its batch's
second and its stamp is untouched.

## Four interfaces, and no coroutines in logic

**Problem.** The promises are about crashes and partitions, and tests with real processes try a few schedules a
minute. We wanted the real probe and collector inside a seeded simulation.

Logic takes `Loop`, `Disk`, `Transport` and `Registry` and is written as callbacks on one thread. Asio coroutines would
read better, but they tie logic to Asio's executor and its compile time, and the project has to build on two cores.
Coroutines are used only where there is nothing to simulate, as in the etcd gateway.

`Disk` offers only append, sync and read. That is what lets the fake tear exactly the unsynced tail of a file.

**What went wrong.** The generic struct codec crashed g++ 12 (an internal compiler error in Boost.PFR) on a struct
holding `std::array<std::string, 2>`. The struct now has two fields.
