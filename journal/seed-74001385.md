# seed-74001385: one unanswered batch held a probe's reports for 15 s

State: open.

The simulation found it, in 1 of 1,500 `mixed` seeds. Rows were 16 s late, and none was wrong.

A batch reached a collector while its shards moved between two others, in a cluster of two. It was neither acknowledged nor refused for 20 s. After 5 s the probe stopped sending, and went on sending nothing at the
next collector until that answer came. Neither half was traced further, and no fix was tried.

**Test.** `tests/known/test_seeds.py`.
