# screens-10: behind a NAT, a flow's page says "no samples" of the segment that lost its packets

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P132, P134.
- **Trigger.** The source has a NAT between edge and hand-off, and the carrier loses 20%. Open the flow by the host's own address.
- **Expected.** The WAN's figures, or words that the flow may have another name there. docs/nat.md says that rows do.
- **Got.** Egress 0%, WAN "no samples", Ingress "no samples", End to end 12.7% (113 of 888). The WAN sampled all 888 and lost those 113. Under the translated address, the other two say "no samples".
- **Cause.** `views/flow.tsx:37` asks all segments for one name, and `:48` takes a missing row for no samples.
- **Rule.** "No samples" is said only where nothing was sampled.
- **Elsewhere.** Flows lists such a flow twice, each with the whole loss. The flow's page has no "not tapped" for a site with no edge (read only).

**Fix.** A segment with no row, beside one that sampled the flow, says that a NAT or a tunnel may have changed its name. One with no tap says so.

**Left.** The page does not find the other name, and Flows lists the flow under both.

**Test.** `tests/system/test_console_coverage.py`, and the script screens-10.

**How it ended.** Flows lists a path's flows under their names at the edge. Where those vanish on the way, the names that only hand-offs know are in a card of their own, so none is hidden. The test is `test_a_flow_behind_a_nat_is_listed_once`. The flow's page still does not find the other name.
