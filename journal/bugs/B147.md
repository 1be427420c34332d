# B147: `wan` has no loss for a copy that goes direct, beside a hub on both carriers

State: open. No fix has been tried in code.

A model found it with the emulator.

- **Cause:** the hub may have swapped the copies, and `wan` does not read its records. The legs have the loss.

**Rejected, by argument.** Reading them would hold up `wan` for a dead hub's probes at each lost copy, which is just when traffic goes direct. [mason-8](mason-8.md) was reported for a narrower wait.

**Test.** `test_b147_*` in `tests/known/test_open_ways.py`.
