# ledger-8: a second replay under a live probe's name cost that probe its spool

State: fixed.

A model tester found it, on real processes. The first replay had been killed.

**Cause.** A replay spared the time of only one other folder, the one heard last, and that was the killed replay's.

**Fix.** It spares that of every folder which may be spooling. The tester also suspected two more cases, and tests showed both: a folder whose live stream had ended, and the time between two files of one folder.

**Cost.** After a live run, a replay's roll-ups for later time wait for that probe's return or for `retire`.

**Tests.** `LeftToLiveRun.IsTheTimeOfEveryFolderThatMayBeSpooling`, `LeftToLiveRun.IncludesTheTimeBetweenTwoFilesOfOneFolder`.
