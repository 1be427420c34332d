# warden-11: `recover` ignores today's file if an earlier version had the same text

State: fixed.

A model tester found it, and read the cause in the code.

- **Breaks** P128, and runbook.md#the-whole-cluster-is-lost. **Takes** an edit that was undone after the backup, and the loss of the cluster and the probes' folders.
- **Shows:** Blue, then Red, a backup, and Blue again. Every process and `recover` get the Blue file. New final rows name Red, and the status has no problem.
- **Cause:** `is_unknown` (`recovery/floors.cpp`) compares the file with every kept revision, and not with the newest.

**Fix.** It is compared with the newest. With no probe to go by, `recover` believes that its file is today's, as it did for any other text, and says that it put it in force. Since [tanner-3](tanner-3.md), it must have heard every probe first.

**Tests.** `Aftermath.TodaysFileIsTakenThoughAnEarlierVersionHadItsText`, `tests/finds/restores/file_with_an_earlier_text.py`.
