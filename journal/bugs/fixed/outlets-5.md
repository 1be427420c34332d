# outlets-5: A flow collector counts a multicast flow once for each receiver

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer. Plain use.** P223; docs/formats/ipfix.md: only `end_to_end` is sent "so that a receiver counts each packet once".
- **Trigger:** 1,000 packets go to a group with three receivers, and `export` runs with its defaults. **Got:** nfdump counts 3,000 for that flow.
- **Repeats:** 2 of 2.
- **Cause:** each receiver's row has its own packetDeltaCount, and the records differ only in Sojourn's own elements. `choose_segment` (src/cli/export_command.cpp:43) allows only for segments.
- **Rule:** the default export's packetDeltaCount adds up to the packets sent. P120 asks for one record a row, so at least the page must warn of this.

**Fix.** Only the first receiver's record of a flow's second has packetDeltaCount.

**Rejected.** Choosing the receiver by the network file: a filter or an edit would leave no record with the count.

**Left.** The export remembers a million rows, and nothing across a restart.

**Test.** The script outlets-5.

**How it ended.** With `--cursor-file`, the shares are appended to a file beside the cursor before it moves. The tests are `SavedGroupCounts` and `test_groups_in_exports_and_reports.py`. The limit of a million rows stays.
