# B109: the backbone load is late at 40 sites, with no fault

State: open. No fix has been tried.

Found by the project's own runs.

**Now.** One run at b2c32a82 had a p99 of 23 s. Its collectors took 23 cores for 0.7 million records a second, and the machine was 90% busy.

**It also had three rows with a delay outside its bound,** of which the two that were printed lay in the run's last second. They were not traced, since only their beginnings were kept. The same load through `scenarios` has none.
A run at a1845c3c had none either. It had 64 short counts, from a regression that 61e40293 mended. A run at 44d60321 was right, with a p99 of 23 s.

**Test.** `test_a_load_beyond_the_reference_*[b109]` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
