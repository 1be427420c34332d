# flows-3: Flows leaves out flows with no note, lossy ones too

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P279, P134, and "lists each flow" in docs/console.md. 3 of 3 runs. It is also screens-12.
- **Trigger.** List a path's 90 flows in the default segment, Any.
- **Expected.** All 90, or "These are the worst".
- **Got.** 58 through one hub. 70 through two lossy hubs, where 19 of those left out had lost packets. It needs no hub: a direct path that failed over to its other carrier shows 50. The orders by delay and variation can be cut too.
- **Cause.** `views/flows.tsx:103` fetches 400 rows, or four a flow. `:239` gives the note only at exactly 100 lines.
- **Rule.** The list has every flow that matches, or says that it was cut short.

**Fix.** The list asks for more rows until it has 100 flows or all of them, and gives its note whenever the answer was full.

**Test.** `tests/system/test_console_coverage.py`, and the script flows-3.
