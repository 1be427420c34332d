# tanner-2: An upgrade from 0.7.0 makes part of an earlier restore's hole read as no traffic

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer. A regression, from the fix of [cooper-4](cooper-4.md).
- **Promise:** P279, P147, P238. It takes a restore under 0.7.0 in which one probe had a new folder, and then a plain upgrade.
- **Shows:** 0.7.0 names 10 seconds as lost. After the upgrade the same query has no row and no omission, and the status has no problem.
- **Cause:** `Atlas::add_site_floors` (src/cluster/charter/network_timeline.cpp) reads the old release's `LostTime` by the new rule, under which that time would have been judged. It never was.

**Fix.** That of [tanner-1](tanner-1.md). A loss that 0.7.0 recorded has no witness, and so keeps its hole.

**Test.** `tests/finds/upgrades/hole_of_an_earlier_restore.py`.
