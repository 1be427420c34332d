# witness-3: A cut-off collector refuses a new name with 400, which ends a follower

State: fixed.

A model tester found it, and read the cause in the code.

- **One ordinary fault and an `apply`; for the follower a restart too.** P116, P106, P107; docs/commands.md ("also leave one that is cut off").
- **Trigger:** c1 is cut off, and a watch is then added.
- **Got:** `flows --watch video`, given c1, c2 and c3, fails with "the network file has no watch named video". A running follower exits 1 in the same way when its own collector is restarted.
- **Cause:** names are checked against the collector's own copy of the file before it knows that copy to be current (`read_flow_filters`; src/api/routes.cpp:257, :318, :343). `Collectors::get` (src/cli/reading.cpp:170) takes any 4xx as final.
- **Rule:** a collector that cannot vouch for its file answers an unknown name with 503 or `cut_off`.
- **Elsewhere:** new sites, probes, carriers and `network_version`; an emptied collector that starts on its old `--config`.

**Fix.** Before it refuses a name, a collector confirms that it is current. If it cannot, or its file has changed meanwhile, it answers 503.

**Test.** `Routes.CallAnUnknownNameAMistakeOnlyIfTheirFileIsCurrent`, and the script witness-3.
