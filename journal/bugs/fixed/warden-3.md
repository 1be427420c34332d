# warden-3: After 64 edits of the file, a restore's hole reads as no traffic

State: fixed.

A model tester found it, and read the cause in the code.

- **Breaks** P147 ("names the hole for good"), P283, P279, P28. **Takes** a `recover` that hears no probe of the lane, and then plain use.
- **Shows:** 16 lost final rows are named `lost`. After 70 `apply`s the same query has no rows and no omission, and `paths` exits 0. A query by site gets only `forgotten`, about former names.
- **Cause:** that part of the hole is only in `charter.lost`. `Atlas::add_floors` (`charter/atlas.cpp`) names it only through kept eras, and `query/lost_time.cpp` cuts it to the lane's life in those.
  Likely also: probes with new folders, and a cluster founded anew with no backup.

**Fix.** Lost time before the oldest version is named from the floors alone: for the site that a probe has in the oldest version that lists it, and for every lane if none does.
No version is forgotten while a probe has no floor, since its spool may need it.

**Cost.** Once a removed probe's last version is forgotten, its part of the hole is named for lanes that lost less.

**Tests.** `Aftermath.TheHoleStaysNamedOnceItsVersionIsForgotten`, `tests/finds/restores/hole_after_many_edits.py`. The older test of forgetting checked only that no measured time is named.
