# K30: real loss is hidden as unknown

State: open.

The project's own mixes found it. It has several causes.

| Cause | Now |
|---|---|
| Pings in an outage, mix 3214513 | Fixed with [lost-ping](lost-ping.md) |
| Other hosts' internet traffic | Fixed with [rows-3](rows-3.md) |
| A server that hears from outside | Narrowed by [rows-3](rows-3.md) for outages, and widened by [K20](K20.md) for lone packets |
| A lone packet beside a middlebox, mix 207 | Open. Nothing ties it to a stranger or rules that out. |
| A dead subnet with a silent way back | Open. A subnet that has moved gives the same captures. |
| An egress outage from the start, beside a burst of new flows, mix 14000977 | Open, and no fix tried. Most `egress` and `end_to_end` losses are `inconclusive`. It takes the mix's VPN of 10 frames a second, and goes away if the outage and the burst come 6 s later. The rule at fault was not found. |

Of 343 mixes with local frames, 9 have a path short of its goals. With `mix.py --background`, 18 have, and 4 more name `inconclusive` untruly. Those that were looked at have a
public NAT, a blind tap or under 50 packets a second.
