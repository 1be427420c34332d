# A later stage hides the loss of one of two identical packets

State: fixed.

The project's own runs found it. Every rehearsal of `kill` exited 1, since one path of 6,240 found 3,383 of 3,384 losses. 0.6.0 did the same.

**Wrong guess.** We took it for a cost of the failover. The same traffic through `scenarios`, with no fault, left 4 paths short. Two sites were enough, in 4 seeds of 100.

**Cause.** Two identical packets left 60 ms apart in one second, and the far stage saw one. So one was lost, and the row could say so. A packet that is missing is then looked for at later stages.
The next one also saw just one, but its delays vary more, so it could pair that with either sender. That made the loss unknown.

**Fix.** A later stage is passed over if it saw one of a row's two twins, as the far stage did (`TwinFollower::look_further`). For it to have seen the other, a tap must have missed one twin and the network lost the other behind it.
A distinct packet that a tap misses and the network then loses is called lost too.

| Check | Before | After |
|---|---|---|
| 14 runs of two sites with 30% identical packets: owed losses hidden, of 9,274 | 7 | 0 |
| The traffic of `kill`, through `scenarios`: paths short of their goals, of 6,240 | 4 | 0 |
| 240 fresh mixes, from seed 480000000: mixes with a wrong row; wrong rows | 4; 142 | The same |
| The same: owed losses found | 95.640% | 95.646% |

**Left.** Three or more twins, and twins in two rows, keep the old caution.

**Why the checks missed it.** It hides about one loss in 10,000 at the usual share of twins, and the goal allows a path one in 100.

**Test.** `tests/system/mended_mixes/decided/a-later-stage-hides-a-lost-twin.toml`.
