# K93: `served_late` let an outage's second trail by 1 s, and an `unavailable` with only a shard's number excused every path

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

**Fix.** The judge of `bench/machines` works out each path's shard, and such an entry excuses only that shard's paths.

**The rest breaks no promise.** The 1 s is given only to a second that waited for an outage. That is owed within 10 s of its turning final, so the check is stricter than the promise.
On machines, flow rows meet the truth only for a run's last 2 s. The simulation and the emulator's runs hold every flow row to it.

**Test.** `test_the_judge_names_what_was_planted`, whose case of a shard's number is now one that is excused and one that is not.
