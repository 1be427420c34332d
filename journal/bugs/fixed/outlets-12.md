# outlets-12: After the upgrade, `--network-version` refuses every earlier version until the next `apply`

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise, minor. Plain use.** P271. This is a lead of upkeep's, and needs `$OLD`.
- **Got:** "this cluster has no version 1 of the network file; its oldest is 2". After one more `apply` the same request works. **Repeats:** 2 of 2, and in the long history.
- **Cause:** `history_at` (src/cluster/former_files.cpp:63) looks only in the former files, which only an `apply` fills (src/cluster/charter/charter.cpp:83).
- **Rule:** every version that the charter holds can be asked for.

**Fix.** Where the charter has no former files yet, they are made from its revisions when a report asks.

**Test.** `FormerFiles.AreNotNeededForTheVersionsThatAnEarlierReleaseLeft`, and the script outlets-12.
