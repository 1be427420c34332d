# miller-12: a tunnel round the hand-off is no longer `unseen` if an edited flow has the same server

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a wrong answer: a third of the path is unmeasured, and nothing says so. A regression from the fix of [cases-3](cases-3.md).
- **Promise:** P110. Plain use.
- **Shows:** `unseen` is 0 of about 2,000, with no warning. Before the fix all were unseen.
- **Cause:** `EditedFlows` (src/match/fate/unseen.cpp) clears every flow that shares one end with an edited one, up to four times its packets. A server's address and port are such an end.

**Test.** `tests/finds/tunnels/bypass_beside_an_edited_flow.py`.

**Fix.** The fix that caused it was narrowed; see [cases-3](cases-3.md).
