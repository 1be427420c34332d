# B106: 1,000 quiet probes make collectors late

State: open. No fix has been tried.

Found by the project's own runs, which never got as far as checking the answers.

**Now.** One run at b2c32a82, with the bench's wait for final rows raised from 30 s to 100, had **right answers** and found all 70 losses. The slowest row took 87 s, and a collector 1,860 MiB.

**Cause.** Not traced. The probes and generators take 25 of the machine's 32 cores, so the collectors may only be short of CPU.

**Test.** `test_a_load_beyond_the_reference_*[b106]` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
