# outlets-5: A flow collector counts a multicast flow once for each receiver

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Wrong answer. Plain use.** P223; docs/formats/ipfix.md: only `end_to_end` is sent "so that a receiver counts each packet once".
- **Trigger:** 1,000 packets go to a group with three receivers, and `export` runs with its defaults. **Got:** nfdump counts 3,000 for that flow.
- **Repeats:** 2 of 2.
- **Cause:** each receiver's row has its own packetDeltaCount, and the records differ only in Sojourn's own elements. `choose_segment` (src/cli/export_command.cpp:43) allows only for segments.
- **Rule:** the default export's packetDeltaCount adds up to the packets sent. P120 asks for one record a row, so at least the page must warn of this.

**Test.** `tests/finds/outlets/outlets-5.py`.
