# warden-4: `apply` is dated before rows that are final, and a breached watch leaves the report

State: fixed.

A model tester found it, and read the cause in the code.

- **Breaks** P217, P141, and cluster.md#matching (each second goes by the file of its time). **Takes** plain use of replays.
- **Shows:** replay a capture; restart the collectors; replay an older one; change a watch. The first capture's two `breached` lines become one `inconclusive` line with 0 sent and nothing unavailable.
- **Cause:** `first_second_of_revision` (`admin/steward.cpp`, `only_replays`) dates the version by the input that is still held, and not by the newest final second.

**Fix.** `apply` reads every shard's span from etcd, and dates the version after the newest final second too. The collector's own shards would not do with over three collectors.

**Cost.** One more read of etcd for each `apply`.

**Tests.** `Dating.AVersionBeginsAfterEveryFinalRowThoughOnlyAnOlderCaptureIsStillHeld`, `tests/finds/cluster/apply_is_dated_after_final_rows.py`.
