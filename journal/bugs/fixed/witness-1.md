# witness-1: A collector that wakes answers `last=` and the matrix with an old window, and names nothing

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer, for 1 to 2 s. One ordinary fault.** P112, P106, P279.
- **Trigger:** a collector is frozen for 20 s, in which a path fails.
- **Got:** `/paths?last=5` and `/matrix` end 18 s before the newest final second, so before the outage, with an empty `unavailable`. In the load runs `/paths` did so once as a cut ended (16 s), and once as a removed collector was added again (26 s). With overlapping faults, such as power losses and disks put back, it was up to 55 s old.
- **Cause:** `Routes::with_window` (src/api/routes.cpp:219) fixes the window from the local status before `Gatherer::confirm` learns the newest heads. The confirmation then succeeds, and the matrix's cache keeps the answer.
- **Rule:** `last` is resolved after the heads are confirmed.
- **Elsewhere:** `report`, `incidents`, `export` and the stream, with `last` or no window.

**Fix.** A window by `last` that ends early is named as `cut_off`, unless half of the other collectors have echoed this one within 2 s. An echo brings word of what the probes have reported. Commands then ask the next collector.

**Rejected.** Confirming the heads first. etcd gives heights, and no times.

**Cost.** With most collectors down, `--last` fails as incomplete.

**Test.** `Routes.SayThatLastMayEndEarlyWhileOutOfTouch`, and the script witness-1.
