# Loss or rewriting

**Problem.** A NAT between two probes makes every packet look lost. It also leaves records at the far stage that nothing
explains, which I call strangers. One count for the whole path would void the real loss of every other flow on it.

| Rule | Result against the emulator's truth |
|---|---|
| Strangers in like numbers, and a flow that got through before and after a short gap is not being rewritten | Right for a steady NAT. A NAT that lasts one second gave 786 false-loss rows in two seeds at 1 in 16, because quiet flows match on both sides of it. |
| The same, but the flow must have got through *while* strangers were arriving | None there. 4 false-loss rows in four seeds of a steady NAT at 1 in 16. |
| A gap counts as long from 28 packets when sampled, and a shortfall of strangers must be five standard deviations | None there. 14 rows in a mix where a blackout followed a NAT, and outnumbered its strangers. |
| Three strangers or more also excuse the packets of their own time | None in the scenario table. Kept. |

The third row was a wrong guess about sampling. I had taken a flow with 12 missing packets and two strangers to be really
lost. But a rewrite changes the hash, so the two ends sample independently, and that split happens by chance about once
in 150 flows.

## Late arrivals

A packet that takes 3 s is lost, and its arrival must not count as a stranger. Its sender lies before the usual window.
Always reading 4 s further back would nearly double the decoded input, and would hold the first live seconds after an
outage until the backlog had drained. So those slots are required only when there seem to be strangers and a packet's
fate depends on them.

## Clocks that lie

A far clock that leads makes packets look late, and nothing in that direction shows it. Packets coming back then arrive
before they left, so loss needs the other direction's consent. Both directions come from the same probes' batches, so
this waits for nothing more. I considered widening the wait by the size of the lie, and left it: the window would then
depend on the packets and not only on headers, and the caller could not know how much to keep.
