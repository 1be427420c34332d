# screens-12: on a path through hubs, Flows leaves out half of the flows without a word

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P279, and "lists each flow" in docs/console.md.
- **Trigger.** A path with 94 flows passes two hubs. List its flows, in the default segment Any.
- **Expected.** All 94, or "These are the worst".
- **Got.** 45 by loss and 92 by variation, with no note, at every length. Those left out rank no worse than those listed.
- **Cause.** `views/flows.tsx:103` allows four rows a flow, and here it has nine. `:239` gives the note only at exactly 100 lines.
- **Rule.** A list that is cut short says so.

**Fix.** The list asks for more rows until it has 100 flows or all of them, and gives its note whenever the answer was full.

**Test.** `tests/system/test_console_coverage.py`, and the script screens-12.
