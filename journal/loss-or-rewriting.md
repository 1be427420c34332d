# Loss or rewriting

This is 0.3.0's design. [The ledger](ledger.md) has replaced its rules for strangers.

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

Three strangers were still too many to ask for. A slow path has one or two before an outage, and a rewrite within a flow that
otherwise matches was never counted by time. Now any stranger speaks for its own time, and for 1 s more when sampled. No
line of the scenario table moved.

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

Traffic that is never answered still read as a blackout, so the format changed after all. A NAT leaves the server's address
and port alone, and a probe can hash those for every outside frame at no cost to other traffic. Each batch carries the 32
smallest hashes. Internet traffic then excuses only flows to the very same server and port, from hosts of which nothing
matches. `public-nat` went from 32,846 false-loss rows in 20 seeds to none.

- The first version left the protocol out, and UDP on port 0 excused lost pings.
- It also judged each server alone. With hundreds of servers most were beyond the 32, and 25 of 2,500 mixes had false loss.
  The smallest hashes are a fair sample, so they now speak for the rest.
- Without counts, 30 frames a second from a server's Internet clients excused 62% of a blackout of 1,000 a second, and a site's
  own web requests excused loss too. Each end now has a count, which must be like the number missing. It is the window's
  busiest batch that counts, or an outage behind the NAT would turn the packets before it into loss. The emulator had to
  make the unsampled frames behind the NAT as well: with the sampled ones alone, `public-nat` had 886 false-loss rows.
- A failover onto a tunnel read as loss for 3 s, since the hosts had matches in the window, and so did 30 quiet hosts in one
  tunnel for good. Of 189 such cases from a second generator, 44 had false loss. None does now that a surge of outside frames
  is compared with the packets that go missing in it, and quiet hosts are pooled. The price is paid at 95% loss beside
  Internet traffic, where up to three times as many packets are unknown.
- I considered leaving addresses out of the digest, which would identify each packet behind a NAT. Selection would have to
  ignore them too, and bare acknowledgements would have little left to hash.

## Rewriting on a path that is hardly sampled

The far stage samples rewritten packets afresh. If the near stage keeps n packets in a stretch, the far stage keeps none with
a chance of about e^-n, and the records are then those of n losses. A thin path on which nothing matches now looks 4 s
further back, but under one sample a second false losses remained: 49 of the 69 wrong mixes in 10,000 at 947ff58.

I had dismissed counting unsampled frames, since one true loss among sixteen frames hardly changes the count. That asked too much
of it. The frames need only show that the path is not in an outage. One match then shows that it rewrites nothing, and with no
match a lone missing packet is honestly unknown.

| Option | Outcome |
|---|---|
| Unknown wherever nothing matches and few are missing | Not built. It hides every blackout of a thin path. |
| Select by bytes that rewriting spares | Not built. IPsec spares none, and bare acknowledgements have little left to hash. |
| Report the smallest few digests of each thin lane | Not built. It would lose no decisions, but needs a new format, and a table update for every frame. |
| An empty slice for a path with frames and no record | Kept, in 77f6aa7. No new format, and one comparison for each frame. |

`thin-rewriting` and `thin-blackout` at other rates, and healthy paths of the same shape. Each is 100 seeds from 1000, of 120 s at
1 in 16. The unkept packets have fates of their own here. The emulator's usual variants share a sampled packet's, which would hide the price.

| Samples a second | False-loss rows before | After | Decided at 0.1% loss | At 2% loss | Loss found in a blackout |
|---|---|---|---|---|---|
| 0.1 | 4,131 | 0 | 99.985% | **99.65%** | 99.5% |
| 0.3 | 4,552 | 0 | 99.998% | **99.85%** | 99.4% |
| 1 | 1,918 | 0 | 100.000% | 99.994% | 99.8% |
| 3 | 143 | 0 | 100.000% | 100.000% | 100.0% |

Before, the last three columns were all 100%. So very thin lossy paths now miss 99.9% decided, which I prefer to false loss.
On a busy machine `packets_bench` gave medians of 35.5, 28.1 and 34.1 M packets a CPU second before, and 32.5, 31.8 and 31.5 after.

Sixteen missing packets with no stranger still count as lost, so a firewall that drops all TCP is seen. At first every packet with a
frame near its due time counted towards those sixteen. Packets missed by a blind tap did, and so did those at an outage's edge, and
fresh mixes found both.

## The false losses that remain

Each has the records of another event, in which a healthy tap must report loss.

| What happened | The other event |
|---|---|
| A packet was rewritten while others of its kind matched, and the far stage sampled no rewritten one in the window | There is no middlebox, and the sampled packet was lost. The unsampled ones leave no record either way. |
| The last tap missed a packet unawares, and no answer | It was lost on the last hop. |
| A quiet host is behind a public NAT, and its server hears from many | The host lost its packet, and the server has a client on the Internet. |
| Most packets behind a public NAT are lost, or a detour adds little to the outside traffic | An outage, beside ordinary outside traffic. |
| A packet took nearly the loss wait, and the far axis leads by more than it states | The axis is right, the path is that much slower and the way back that much faster. The packet was late. |

## A last tap that is blind for a moment

The same generator blinded the last tap for 20, 100 and 300 ms, too briefly for the probe to notice, and got 92, 378 and
1,152 false losses over two segments. The answers that the tap missed prove it blind, so they now excuse the packets that
were due in the same silence. The first version took any pause with two such answers for a silence. Answers later than
the loss wait look unsent too, and turned up to 26 true losses in 2,701 into unknown. A silence must now also last 16
median pauses.

That left 2 in 728, with packets 5 s late, and no false loss at 1 in 1. At 1 in 16 the 20 ms spell is too short to
tell, and still gives 6.

The probe now declares silences from 5 ms, if both directions lack frames. That left the tap that never falls silent but
misses a fifth of its frames: 12,677 false-loss rows in `leaky-edge`. One missed answer proves the tap at fault, if it is not
merely late, and not rewritten. The deep slots settle the first. For the second, its flow or host must mostly match. Counting
strangers against missing packets would have been simpler, but a router's own packets pass a hand-off and never an edge, and
would have voided that site's loss for good. `leaky-edge` and `blinking-taps` now have no wrong row, and the rule for
silences between answers is gone. The same test in the forward direction marks a first tap's rows as short.

A tap that sees one direction only, and misses 20 ms of it, has the records of an outage of 20 ms. That stays loss.

## Captures that end with the traffic

`bare-captures` decides 99.95% of distinct packets at 1 in 1 and 99.89% at 1 in 16, at 1% loss. With no loss, captures of 40 to
4,000 packets decide 99.998% or more. What remains is packets missing in the last loss wait. Had the capture run on, each could
still have arrived in time, so the first promise forbids calling them lost.

## Rows while both ends are blind

A verdict has no memory, so after 3 s nothing showed that the path had been in use. Giving rows to every path of a blind probe
would fill the first and last second of every run with paths that never carried a packet. The probe remembers instead, and
sends an empty slice for each path that was active. That needed no new format.
