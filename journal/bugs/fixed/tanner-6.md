# tanner-6: Once a newer backup turns up, the sum at its end is served short

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, though the omission beside it names the time. A variation of [cooper-5](cooper-5.md) and [warden-10](warden-10.md), and no regression.
- **Promise:** P64, P63, P286. It takes a lane whose probes are first heard after `recover`, and a newer backup.
- **Shows:** the final row of a 10 s step has `sent` 100 of 200. The seconds that came back are still named as lost.
- **Cause:** that lane's hole is only in the charter. `is_cut_short` (src/cluster/query/lost_time.cpp) takes a sum that lies wholly below the floors for a replayed capture's.

**Fix.** The archive records what was final in the last block that turned up. Answers take that out of the time below floors, lane by lane and segment by segment. So the seconds that came back are no longer named, and a sum across their end is left out like any other that a floor cuts.

**Not chosen.** Reading that block for each answer: it expires before its minutes do. One second for the whole shard: a lane that was late at the backup would hide the others' sums.

**Cost.** From level 2 every later block of that shard carries the record. At level 1 it lasts while the collector runs or has the block. After that, such a lane's sums in lost time are left out and named.

**Tests.** `Aftermath.ANewerBackupGivesBackWholeSumsOfALaneThatWasHeardAfterRecover`, `tests/finds/restores/sum_at_the_end_of_a_newer_backup.py`.
