# B107: one pair of sites with 4 million records a second is late

State: open. No fix has been tried.

Found by the project's own runs.

**Now.** In one run at b2c32a82, some rows were not final when the bench gave up, though its wait was raised from 30 s to 100. So **the answers are still not checked**.

**Cause.** A lane's second is judged whole, by one collector ([starved seconds](../starved-seconds.md)).

**Test.** `test_b107_*` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
