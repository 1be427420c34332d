# falconer-3: after a restore, the status has nothing unfinished while rows wait for probes that it has yet to hear

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, minor. The lag that alerts read comes from the same field.
- **Promise:** P114, P35. It takes a restore while both ends of a path are out of reach.
- **Shows:** 20 s after `recover`, `/paths` names seconds as `awaited`, but the status has no holdup, and `oldest_unfinished` is null. If other probes are heard, only that pair of sites is missing. After a plain restart it says `records are late`.
- **Cause:** `Overview::oldest_unfinished` (src/cluster/overview.cpp:254) and the holdups count only seconds for which some probe of the lane has known slots. A restored cluster has none for a probe with no floor.

**Test.** `tests/finds/restores/status_awaits_unheard_probes.py`.

**Fix.** The status counts as unfinished the lost time that an unheard probe may give back, and names those probes in a holdup.

**Wrong guess.** We took that time to be what is lost and not `settled`, and nothing changed. With no probe of either site heard, `add_site_floors` had it that none of them could have held a row up, and so called all of it settled. An unheard probe now may have held up anything.

**Cost.** After a restore, the lag that alerts read runs from the backup until every probe is heard or retired.

**Test in CI.** `Restore.WithNoProbeHeardNamesAllSinceTheBackupAndCallsItUnfinished`, which failed without that second change too.
