# courier-9: with one link between collectors cut, a failure is said to be spare, and no alert can fire

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium: a restart that the figure allows stops the cluster.
- **Promise:** P237, P125. One ordinary fault.
- **Shows:** c1 and c2 cannot reach each other. c3's status gives 1 collector to spare, but once c3 is stopped nothing turns final. The input of `SojournShardsShortOfCopies` is 0, and that of `SojournCollectorDown` two thirds. c1 and c2 do give 0 to spare.
- **Cause:** `Overview::count_copies` (src/cluster/overview.cpp) counts the copies that this collector reaches, and not whether they reach each other. The rule takes the `min` of all collectors.

**Test.** `tests/finds/cluster/spare_failures_with_one_link_cut.py`.

**Fix.** Two collectors that do not reach each other count as one copy of the shards that both hold. Only the script tests it.
