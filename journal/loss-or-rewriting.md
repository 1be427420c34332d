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

## A NAT to an address of no site

Every NAT in the emulator translated to an address inside the site. A second generator, written from the interface
alone, used a public address, and all 7,974 packets of that direction read as lost: the far probe skips traffic from
outside, so there were no strangers.

| Option | Outcome |
|---|---|
| Report a sample of outside traffic in each batch | Not built. It changes the batch format, and Internet traffic to the same servers would turn a blackout into unknown. |
| Count the frames that the far tap saw but did not keep | Not built. Any background traffic looks the same. |
| Look for answers that arrive with no sender | Kept. No false loss with the NAT on the WAN, before the hand-off, or on IPv4 alone, at 1 in 1 and 1 in 16. Eight blackouts kept their counts. |

Traffic that is never answered still cannot be told from a blackout.

## A last tap that is blind for a moment

The same generator blinded the last tap for 20, 100 and 300 ms, too briefly for the probe to notice, and got 92, 378 and
1,152 false losses over two segments. The answers that the tap missed prove it blind, so they now excuse the packets that
were due in the same silence. The first version took any pause with two such answers for a silence. Answers later than
the loss wait look unsent too, and turned up to 26 true losses in 2,701 into unknown. A silence must now also last 16
median pauses.

That left 2 in 728, with packets 5 s late, and no false loss at 1 in 1. At 1 in 16 the 20 ms spell is too short to
tell, and still gives 6.
