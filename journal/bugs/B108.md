# B108: the loss of a zone breaks the 10 s

State: the lateness is open. The false loss was [B35](B35.md), as far as `scenarios` can show, and that is fixed.

Found by the project's own runs.

**Now.** At b2c32a82, `zones` seeds 131000058 and 131000518 still take about 11 s, and 30 fresh seeds pass. One run at 0.5% of the backbone load had a p99 of 28 s, on a machine that its probes nearly filled.

**It also had one false loss,** in a transit, 4 s before the zone was killed. Two shorter runs with no kill had none. The same load through `scenarios` has one too, on another path:
a packet of a group with three samples a second is lost on its direct way, and a hub that also receives the group is blamed. That is [B35](B35.md). We infer that the run's was the same, since its row was not kept.

**Tests.** Those seeds in `tests/known/test_seeds.py`, and `test_a_load_beyond_the_reference_*[b108]` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
