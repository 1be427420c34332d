# flows-4: behind a NAT, a flow's page marks the wrong carrier, and says "no samples" of measured segments

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P186, P132. 2 of 2 runs, and the second half once more on `demo`. That half is also screens-10.
- **Trigger.** A declared NAT is at the source, the far end or a hub. At the hub, Blue loses 20 packets before it and Red 200 after. Open the flow from Flows.
- **Expected.** The other segments' figures, or words that the flow has another name there.
- **Got.** Under the host's own address, Blue's leg has the red "lost the most" at 2%, beside a WAN of 22%. Red's leg is not drawn. All 6 pages say "no samples" of a segment that measured the flow, such as a WAN that lost 200 of 1,000. The API's rows are right.
- **Cause.** `views/flow.tsx:37` asks for one name in all segments, and `:48` takes a missing row for no samples. `parts/legs.tsx` then picks the worst of the legs that it was given.
- **Rule.** "No samples" is said only where nothing was sampled, and "lost the most" only of the step that did.
- **Elsewhere.** Flows lists each such flow twice.

**Fix.** As for screens-10. No leg is marked while the WAN lost as much in steps that are not shown.

**Test.** `tests/system/test_console_coverage.py`, and the script flows-4.
