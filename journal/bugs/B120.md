# B120: the promise check fails in all six cases

State: open.

Found by the project's own runs of `bench/machines/check-promises` ([the earlier ones](../promises-under-faults.md)).

**Now.** This is one run at b2c32a82, with seed 4801 and four cases at a time on 32 cores. All six still fail. In the five that were compared with the truth, no row was wrong and every loss that was owed was found.

| Case | Readers' record | Paths short of their goals |
|---|---|---|
| `zones-in-turn` | No violation | 3 |
| `servers-in-turn`, `upgrade`, `etcd-in-turn` | No violation | 2 each |
| `majority-lost` | 10 late groups ([B110](B110.md)) | 2 |
| `probes-in-turn` | No violation | **The comparison did not finish** in 60 s |

**Cause.** Not traced. Earlier runs' short paths were thin ones with undecided twins under `auto`. Why `probes-in-turn` does not finish is still not known.

**Test.** `test_b120_*` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
