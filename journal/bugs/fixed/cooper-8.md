# cooper-8: `plan` ignores zones, and sizes their collectors at 60% of what one failure needs

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** other promise. A disk of that size expires results before their retention is over.
- **Promise:** P157, and deploying.md#sizing-the-collectors: "while one of them is down". One ordinary fault.
- **Shows:** for six collectors in three zones, `plan` gives each 50.3 GB. A minute after one fails, the other in its zone holds all 48 shards, which `plan` itself puts at 83.8 GB.
- **Cause:** `size_collectors` (src/cluster/sizing.cpp) spreads three copies evenly over all that work, but each zone keeps a whole copy. Disk writes and input are scaled alike.
  Likely also: a zone with fewer collectors than the others, with no failure.

**Fix.** Disks are sized for the fullest zone with one of its collectors down.

**Tests.** `Sizing.GivesTheSurvivorOfAZoneOfTwoAWholeCopy`, `tests/finds/cluster/plan_sizes_zones.py`.
