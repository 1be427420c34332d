# K30: real loss is hidden as unknown

State: open.

The project's own mixes found it. It has several causes.

| Cause | Now |
|---|---|
| Pings in an outage, mix 3214513 | Fixed with [lost-ping](fixed/lost-ping.md) |
| Other hosts' internet traffic | Fixed with [rows-3](fixed/rows-3.md) |
| A server that hears from outside | Narrowed by [rows-3](fixed/rows-3.md) for outages, and widened by [K20](fixed/K20.md) for lone packets |
| A lone packet beside a middlebox, mix 207 | Open. Nothing ties it to a stranger or rules that out. |
| A dead subnet with a silent way back | Open. A subnet that has moved gives the same captures. |
| An egress outage from the start, beside a burst of new flows, mix 14000977 | Open. Most `egress` and `end_to_end` losses are `inconclusive`. It takes the mix's VPN of 10 frames a second, and goes away if the outage and the burst come 6 s later. See below. |

Of 343 mixes with local frames, 9 have a path short of its goals. With `mix.py --background`, 18 have, and 4 more name `inconclusive` untruly. Those that were looked at have a
public NAT, a blind tap or under 50 packets a second.

**Mix 14000977.** `may_be_encrypted` excuses the burst. It asks whether the VPN's frames are enough for the packets missing outside outages, and does not count those within one.

Tried, and not kept: a flow that misses packets only in an outage was excused only if the frames were also enough for the outage's packets to its port that have no alibi. Hidden losses fell from 20,003 to 7,503 of 20,958, and the results of 300 fresh mixes did not change.
But where an outage of short flows spared a tunnel's short flows to the same port, all 15 of the tunnel's packets in it became false loss.

**Test of what is open.** `tests/known/mixes/k30-*`.

**Since 0.6.0.** Mix 14000977 and the server that hears from outside are mended by [cover](../cover.md). The mix is now `an-outage-takes-a-burst-of-new-flows-beside-a-vpn`. Mix 207 still hides 5 of 93 losses on a path: they are short flows' packets, beside a tunnel that has half the hosts.
Mix 190 hides losses 3 s after a leak of 2 s has ended, since a tap is doubted for as long again. A shorter doubt would give false loss at a leak that comes and goes.

**Mix 207** is no longer short, but its loss is not found either. It lies beside the lane's own tunnel, which [could have held the packet](../unlisted-tunnels.md), so the checker no longer owes it.
