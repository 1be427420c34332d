# Which interface counters mean a blind tap

**Problem.** A probe does not vouch for time in which `rx_dropped` rose. The kernel's documentation says that this
counter also takes in frames of an unsupported protocol. Those have already been through the capture ring.

We guessed that an open packet socket is enough to keep the counter still. Ten frames of each kind, over a veth pair on
Linux 6.18 with such a socket bound, showed otherwise:

| Frames | Rise in `rx_dropped` |
|---|---|
| LLDP, untagged | 0 |
| IP, or spanning tree, in a VLAN | 0 |
| PPPoE in a VLAN | 10 |
| IP under two tags | 10 |

So a tap on a QinQ hand-off was never healthy, and could report no loss at all.

| Option | Verdict |
|---|---|
| Ignore `rx_dropped` | It is also where an overflow of the kernel's backlog shows, ahead of the ring. That would be false loss. |
| Subtract the frames that the kernel probably counted | Depends on its modules and hooks, and a wrong guess hides real drops |
| Bind a socket that takes nothing to each protocol seen | Taken. The kernel then has a handler, and what it still counts is real. |

The first frames of a new protocol still cost some tens of milliseconds of health, and at most 32 protocols are claimed.
