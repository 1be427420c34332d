# B151: a stall of all collectors is felt for three times as long

State: open. [One attempt](../stalls.md#one-backlog-job-beside-a-late-shard) showed no gain.

Found by the project's own runs.

**Now.** Twelve collectors were stopped for 5 s, at 100 sites of the backbone load. One run at b2c32a82 had **right answers** and found all 259 losses. Its p99 was 17.1 s, and its slowest row took 19.2 s.

**Cause.** Probably as [before](../stalls.md#the-30-s): the stall's seconds join the backlog unread, and reviews wait for them.

**Test.** `test_a_load_beyond_the_reference_*[b149-b151]` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
