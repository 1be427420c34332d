# warden-9: `recover` writes results off, and says only "etcd has everything that the collectors know"

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Breaks** P147, P140, runbook.md#results-are-lost ("It says what is gone"). Minor, since answers name the hole. **Takes** one restart; it also came once with no fault, on five busy collectors.
- **Cause:** `deeds_` is in one collector's memory (`recovery/recovery.cpp`), and the command moves on to another after a failure or 4 s (`orders/admin.cpp`).

**Test.** `tests/finds/warden/warden-9.py`.
