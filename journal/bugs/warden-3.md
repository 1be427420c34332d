# warden-3: After 64 edits of the file, a restore's hole reads as no traffic

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Breaks** P147 ("names the hole for good"), P283, P279, P28. **Takes** a `recover` that hears no probe of the lane, and then plain use.
- **Shows:** 16 lost final rows are named `lost`. After 70 `apply`s the same query has no rows and no omission, and `paths` exits 0. A query by site gets only `forgotten`, about former names.
- **Cause:** that part of the hole is only in `charter.lost`. `Atlas::add_floors` (`charter/atlas.cpp`) names it only through kept eras, and `query/lost_time.cpp` cuts it to the lane's life in those.
  Likely also: probes with new folders, and a cluster founded anew with no backup.

**Test.** `tests/finds/warden/warden-3.py`.
