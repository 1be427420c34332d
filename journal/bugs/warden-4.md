# warden-4: `apply` is dated before rows that are final, and a breached watch leaves the report

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Breaks** P217, P141, and cluster.md#matching (each second goes by the file of its time). **Takes** plain use of replays.
- **Shows:** replay a capture; restart the collectors; replay an older one; change a watch. The first capture's two `breached` lines become one `inconclusive` line with 0 sent and nothing unavailable.
- **Cause:** `first_second_of_revision` (`admin/steward.cpp`, `only_replays`) dates the version by the input that is still held, and not by the newest final second.

**Test.** `tests/finds/warden/warden-4.py`.
