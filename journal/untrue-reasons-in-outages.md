# Untrue reasons in outages and beside moves

## The problem

Four mixes had an untrue reason and no wrong count. A trial build printed the rule that gave each packet up, and what that rule had read.
They have five causes. Two are mended, and both fixes only turn `address_moved` into `inconclusive`, so no more loss is found. The checker is unchanged.

| Mix | Rule | Is the reason untrue? | State |
|---|---|---|---|
| 956600617 | `excuse_polls` | Yes | Mended |
| 956002015, second 1 | `Hearing::is_elsewhere` | Yes | Mended |
| 956002015, later | `not_capturing` at a standby | Yes | Open |
| 450107 | `Inquiry::about_outage` | Yes | Open |
| 750344 | `excuse_ended_tunnels` | The sampled records hold the doubt, but the captures do not | Open |

## 956600617: a gateway's ESP passed for a host's answers

Two packets to port 22 were lost in an outage. Answers from such ports are counted by a hash of their sender, and so is ESP. An IPsec gateway between the far site's edges and its hand-offs had the same hash as the host.
So the host seemed to answer from before the far tap, which is the sign of a router.

If a record shows ESP from another address with that hash, the reason is now `inconclusive`. It is not loss, since the count may hold the host's answers too. Under sampling, a thin tunnel with no record in the window still gives `address_moved`.

## 956002015: a sender that had moved passed for a receiver that had

A subnet moved from ops to south, and went on answering its clients in north. South's taps then saw packets from ops's addresses to those clients, and named the clients as perhaps elsewhere. Two last answers from ops were lost, and became `address_moved`.

Named packets that arrive as strangers usually refute that. But a stranger does not count if the near stage was blind, and the standby `ops-h3` was blind for the whole window.
Such strangers prove nothing of their sender, but they do speak against a move of the host. If one arrives later than a packet that left with the missing one would, the reason is now `inconclusive`.
The test is the same mix with good stamps and a standby that reports drops: `a-moved-sender-beside-a-blind-standby`. It had 18 untrue causes, and has none.

The mix itself went from 190 untrue causes to 172. The rest that we read are `not_capturing` at `ops-h3`, which carries nothing, has no source, and is 10,000 s off. No packet places its capture, so it seems not to have run, where `clock_uncertain` is true.
With no offset, or no standby, the mix has no wrong row. It still hides 45 or 46 of 238 losses from ops to north, which we did not trace.

`mark_guessed_seconds` corrects this reason only in the idle capture's own rows, and these are its siblings'. We tried correcting it in every row that states a time error, which changed nothing, and took that out. The next try is to correct it in rows that state none.

## 450107: samples at unlike rates were compared

The hand-offs had left out their counts by place, so `Whereabouts` counted records at both stages. Under `auto`, one hand-off had records of the answers at 1 in 32, and the edge only at 1 in 128.
The hand-offs had six records from the subnet. Five were of packets that the edge's rate does not keep. Four counted as answers that went round the edge, which is `least_answers`, so four lost packets were `inconclusive`. The NAT plays no part in that rule.

The fix is to count, at both stages, only what the coarser rate keeps. That turns unknown into loss, and leaves a real move with a quarter of its signs. So it needs a sweep of moves under `auto` first, and we have not made it.

## 750344: a flow on WireGuard's port

One datagram flow drew 51820 as its source port, so it may be a tunnel. An outage in `ingress` began 0.46 s into the capture, and at 1 in 16 no sample of the flow had crossed by then.
A tunnel whose packets reach the hand-offs, and have never been seen at an edge, may end at a gateway between them. The rule takes six such packets for more than ordinary loss, and does not ask whether there is an outage.

At 1 in 1 the mix has no wrong row and finds all 72,025 losses. So sampling makes the doubt. The cause is in `answered.cpp`, but has nothing to do with answers.

| Option | Why not yet |
|---|---|
| Call them lost if everything else is missing too | The outage may lie behind the gateway, which then got them. That is a guess. |
| Let the checker accept it | The doubt is exact: a flow that may be a tunnel, ending at the edges, whose samples reached the hand-offs and have never been delivered. But the checker keeps no history by flow, and without the last clause it would accept `inconclusive` for any lost tunnel. |

## What it costs

Both checks run only for a packet that was about to be `address_moved`. On 40 fresh mixes (`--first 997700000 --detours 0.3`) the scores are the same before and after: no wrong row, and 99.807% of 26,942 owed losses found.
