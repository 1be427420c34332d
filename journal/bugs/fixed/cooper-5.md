# cooper-5: After a restore, a final sum that reaches into a probe's lost time is served short

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, though the omission beside it names the time.
- **Promise:** P64, P63, and cluster.md#writing-off-what-is-lost. It takes a restore, and a probe that has a new folder.
- **Shows:** the final row of a 20 s step has `sent` 140 of 400. Sums over the rest of the hole are left out, as they should be.
- **Cause:** `write_off_skipped` (src/cluster/recovery/write_off.cpp) puts only the time below sent marks into the archive's hole. The rest is only in the charter, and
  `name_lost_time` (src/cluster/query/lost_time.cpp) names it but removes no row. Likely also: a probe that is retired, or first heard after `recover`.

**Fix.** A sum that lies partly below its lane's floors is left out. One that lies wholly below them can only be of a replayed capture, and stays.

**Tests.** `FoldersLostToo.NoSumIsServedThatAFloorCutsShort`, `tests/finds/restores/sum_reaches_into_lost_time.py`.
