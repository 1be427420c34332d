# B109: the backbone load is late at 40 sites, with no fault

State: the lateness is open. The wrong delays were very likely [B35](B35.md) in a thinned group, and that is fixed.

Found by the project's own runs.

**Now.** One run at b2c32a82 had a p99 of 23 s. Its collectors took 23 cores for 0.7 million records a second, and the machine was 90% busy.

**It also had three rows with a delay outside its bound,** of which the two that were printed lay in the run's last second. They were not traced, since only their beginnings were kept. The same load through `scenarios` has none.
A run at a1845c3c had none either. It had 64 short counts, from a regression that 61e40293 mended. A run at 44d60321 was right, with a p99 of 23 s.

**A small backbone with such a group,** `tests/system/thin_group.toml`, had a wrong row in 9 of 120 seeds, and has none since [every way is listed](../possible-ways.md). The live run was not repeated.

**Test.** `test_a_load_beyond_the_reference_*[b109]` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
