# cooper-4: After a restore, one dead edge probe costs all that its site's paths have spooled

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** lost data: the whole outage, on every path of that site.
- **Promise:** P147, P4, P35, P145. It takes a restore by the runbook, and one dead probe. cluster.md#floors states the rule.
- **Shows:** both hand-offs spool through the outage, and have their old folders. Once the edge probe is retired, 0 of their 15 seconds have a `wan` row, and that time is named as lost.
  `recover` has named only the time up to the cluster's loss. A probe that was retired long before the backup does the same.
- **Cause:** `set_floors` (src/cluster/recovery/floors.cpp) gives a retired probe the start of the reign, and `Atlas::add_floors` gives a lane the highest floor of all its sites' probes.
  But no `wan` second can have been final beyond the marks of its hand-offs, unless they were retired too (warden-1). Likely also: a standby's probe, and a probe with a new disk.

**Fix.** A row compares two places. So beyond a lane's marks, time is lost only where probes at two places have no mark, or one has none and another had been given up.
Otherwise it is judged, and that probe's segments are unknown. That went too far: [tanner-1](tanner-1.md) and [tanner-2](tanner-2.md) narrow it.

**A second fix.** Two dead edges still cost `wan`. [Floors now go by segment](../../floors-by-segment.md), and a dead probe's segments are named as lost in place of unknown.

**Tests.** `FoldersLostToo.EdgesCostOnlyTheirOwnSegments`, `FoldersLostToo.WhatTwoEdgesMadeFinalByThemselvesIsNotJudgedAgain` for the opposite case, and `tests/finds/restores/dead_edge_keeps_its_sites_spools.py`.
