# warden-10: Rows that come back from a newer backup are never rolled up, and are still called lost

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Breaks** P286, P63. **Takes** the runbook's "a newer backup turns up".
- **Shows:** every collector serves all 10 seconds again, but `step=10` gives no row and says `lost`, also after another `recover`. In a longer run so did `step=60`, after the seconds had expired.
- **Cause:** `History::lost_seconds` (`src/store/archive/history.cpp`) names all of a write-off's seconds while any of its heights is gone. After a restore's skip, some always are.

**Test.** `tests/finds/warden/warden-10.py`.
