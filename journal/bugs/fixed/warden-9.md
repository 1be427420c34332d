# warden-9: `recover` writes results off, and says only "etcd has everything that the collectors know"

State: fixed.

A model tester found it, and read the cause in the code.

- **Breaks** P147, P140, runbook.md#results-are-lost ("It says what is gone"). Minor, since answers name the hole. **Takes** one restart; it also came once with no fault, on five busy collectors.
- **Cause:** `deeds_` is in one collector's memory (`recovery/recovery.cpp`), and the command moves on to another after a failure or 4 s (`orders/admin.cpp`).

**Fix.** A collector that finishes the order and has written nothing off itself reads what is gone from the chains and the charter. So every later `recover` names old holes too.
Reports that are given up with no block are in neither, so that is said at once, as progress.

**Not chosen.** Passing the deeds on with each reply would still lose those of a collector that dies between its swap and its reply, which is what the script does.

**Tests.** `Aftermath.ACollectorThatDidNotWriteTheResultsOffSaysThatTheyAreGone`, `tests/finds/restores/recover_says_what_it_writes_off.py`.
