# K60: a follower may repeat a page, and evidence does not show that no row was left out

State: no broken promise.

Found by the project's own runs. No output and cursor can be saved in one step, so a crash must repeat or skip, and it repeats. UDP has no acknowledgement. Both are as documented. What was worse is fixed: [readers-1](fixed/readers-1.md) and [readers-4](fixed/readers-4.md).

Test: none.
