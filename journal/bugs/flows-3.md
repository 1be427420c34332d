# flows-3: Flows leaves out flows with no note, lossy ones too

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

Plain use. P279, P134, and "lists each flow" in docs/console.md. 3 of 3 runs. It is also screens-12.
- **Trigger.** List a path's 90 flows in the default segment, Any.
- **Expected.** All 90, or "These are the worst".
- **Got.** 58 through one hub. 70 through two lossy hubs, where 19 of those left out had lost packets. It needs no hub: a direct path that failed over to its other carrier shows 50. The orders by delay and variation can be cut too.
- **Cause.** `views/flows.tsx:103` fetches 400 rows, or four a flow. `:239` gives the note only at exactly 100 lines.
- **Rule.** The list has every flow that matches, or says that it was cut short.

**Test.** `tests/finds/flows/flows-3.py`.
