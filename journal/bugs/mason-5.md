# mason-5: under `auto`, a busy hub's drops of a quiet flow are `inconclusive`, with no NAT (REGRESSION)

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. Hidden loss. The same change ended false loss where the hub does have a NAT.
- **Promise:** P42. One ordinary fault.
- **Shows:** a hub with a link of 50 Mb/s sends 3,000 packets a second of its own, and drops all of a flow of 4 a second. None of those, or at most half, are lost. Before c699c8dd all were.
- **Cause:** `excuse_redirected` (src/match/fate/loss/redirected.cpp) doubts a vanished flow whose traces were shed. It used to take a sign of a NAT on the lane.

**Test.** `tests/finds/hubs/busy_hub_drops_a_quiet_flow.py`.

**Why the change stays.** The hub sends that server 3,000 packets a second under its own address, and has shed nearly all their traces. Had its NAT added the quiet flow to them, the reports would show no more. That gave false loss ([flows-6](fixed/flows-6.md)), which is worse.

No fix has been tried in code.

**Rejected, by argument.** Sparing one trace for each flow would tell the two apart here. A real hub has thousands of flows and room for a few dozen, so the false loss would come back. A mark for batches that have a trace of every flow would be sound, but help only a hub with that few.
