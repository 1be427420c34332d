# fresh5-1: after a restore, time was named as lost for lanes that had lost nothing

State: open.

A model tester found it, on real processes. It is a regression of [keeper-1](keeper-1.md)'s fix, which names the time of a lane that a restore may have lost. No row is missing, but `paths` exits 1 for that time.

**Mended in part.** After 64 further versions of the network file every lane seemed to begin with the oldest one kept, and was named. That version is now passed over (`Restore.NamesNoMeasuredTimeOnceItsVersionIsForgotten`).

**Open.** A site that is really new, and is applied within a day of `recover`, is taken for one that the restore lost. Its lanes are named from the hole until that `apply`.
The difference is whether its probes had reported before, which nothing keeps. The rule stays, since without it a lost site's time passes for no traffic.

**Test.** `test_fresh5_1_a_new_site_after_a_restore_has_lost_nothing`.
