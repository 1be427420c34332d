# mason-2: a dead flow is not lost if its sender sends the hub the same datagrams (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. All of a flow's loss is hidden, with an untrue reason.
- **Promise:** P42, P47. One ordinary fault.
- **Shows:** a host sends each datagram, with no IP ID, to a server at the hub and to one beyond it. The second flow is dropped before the hub or in it, and is wholly `packets_rewritten`. Before c699c8dd it was lost. At a hub with one hand-off, a copy for any third site does the same, even to drops after the hub.
- **Cause:** `HubTraces::find` (src/match/fate/loss/redirected.cpp) takes the other copy's trace for a redirection if one tap has all the traces, even if the packet never came. The source's tap saw both copies leave.

**Test.** `tests/finds/hubs/dead_flow_beside_the_same_datagrams.py`.

**Fix.** The source's probes list the flows that send the same bytes to two sites in one slot, and no packet of such a flow counts as moved. `test_redirected.py` has the case at three rates.

**Cost.** In a network with hubs, one look-up for each outbound sample, and up to 32 traces a batch.

**Limit.** Copies that leave by different probes, or in different slots every time, are not listed.
