# A group's packet is lost only if it was owed

## The problem

`wan` called a missing copy lost unless something showed that it was not the receiver's. So wherever the taps knew nothing, it picked loss:

| Case | Found as |
|---|---|
| The receiver never joined, or joined later | B23 |
| Its own hand-off was blind, or its probes had restarted, and another receiver's copy was taken for its own | [sawyer-12](bugs/fixed/sawyer-12.md) to [-14](bugs/fixed/sawyer-14.md), and the twists `blind-tap` and `restart` of `random_ways.py` |
| A router had refused the sender in a way that the probe did not keep | [sifter-9](bugs/fixed/sifter-9.md), [sifter-10](bugs/fixed/sifter-10.md) |
| A tap had too many senders to list | [surveyor-7](bugs/fixed/surveyor-7.md) |

Each had been mended in part, by one more kind of excuse.

## The rule

Loss needs a sign from the receiver's taps (`match/fate/loss/owed_copies`). It runs after every other excuse, so that a nearer reason keeps its name.

1. **Is the sender wanted?** Some tap saw a join that covers it, or had its packets before this one left. If not, the packet is `never_joined`. A circuit with two ends needs no sign, since it has lost whatever entered it.
2. **Is this copy the receiver's?** It is if there is no other receiver, or it leads to a hand-off with a sign of this sender. Signs of a whole site or group count only where no tap is blind and no other copy is a rival. Otherwise it is a repeat, as `way_unknown`.

The first question goes by sender and not by group. That closed both sifter remainders with no change to what probes keep.

## What it gains and costs

`random_ways.py 8200000 150`, one run each, with the search of ways already in both:

| Twist | Wrong (with false loss), before | After | Drops on their own step, of 58,619 |
|---|---|---|---|
| `restart` | 2 (2) | 0 (0) | 39,937, then 29,649 |
| `blind-tap` | 4 (1) | 3 (0) | 42,668, then 42,581 |

**That is the cost.** A receiver whose probes all restart in an outage has no loss until a tap sees its next join. Routers repeat theirs every minute, which these networks' do not.
Saving joins across a restart was rejected by argument: a leave may pass while the probe is off.

## Wrong guesses

- **A sign anywhere in the window counted.** The seconds before a first join were then lost. Signs must now be older than the packet.
- That made a sender's very first packet unknown, and five tests failed by one packet. A sender whose packets arrive from its first slot on was wanted before it began.
- **A packet that left by one hand-off alone and arrived proved that hand-off,** so that two carriers may meet. Beside a blind tap every packet seems to do so, and seed 8200040 kept its false loss. It now proves nothing there.
- **A hand-off that had once had the sender still took it.** With no PIM, a receiver that moved lost another's copies on its old carrier: 599 in seed 9500036. A hand-off that heard no join, and stops while another goes on, now claims no copy that has a rival. So a long outage of one of two shared carriers is then `repeats`.
- **A sender in a tap's list was a sure sign.** With 3,600 senders two packets were still lost. We infer that two shared their 24 bits, since they went once a rival at a crowded tap was heeded.

## Copies that may be another's

A copy for a hand-off that had just joined was followed together with the one that arrived. At a move the packet was then counted under the wrong carrier (seeds 901647 and 1100218).
A copy beside a blind hand-off was left out, which gave short counts where a tap saw its sibling's frames (mix 430000136), or a hub's way in was down (`routes` 131000459 and 488). Both kinds are now set aside as repeats.

## A sender under another site's address

Such packets are filed on another lane, and left no trace ([public-1](bugs/fixed/public-1.md)). `never_joined` covers them only until some join is seen. So a receiver traces one packet of each flow in each batch, with the site that it seemed to come from. That is about 7 bytes a flow and batch, within the share of `transit` traces.
If packets that arrive have such traces too, the other site merely sends the same data. In an outage that outlasts the window there is no such control, and a feed that another site sends byte for byte to the same group is then unknown.

## Slow leaves

A leave ended once the group still arrived 5.5 s later. That time is the sum of three settings, and with three queries 3 s apart all 2,013 later packets were lost.

| Option | Why not, or why |
|---|---|
| Let a leave stand for 260 s unless somebody joins | It needs no parsing. But beside a static join, every outage within four minutes of any host's leave would be unknown. Not built. |
| Replay the leave's signs while the router asks | A replayed "all others" refuses the senders that the first message named. Not built. |
| **Date the leave anew while a query or a PIM hello says that the router is waiting** | Chosen. No batch changes, and default timers move the leave by 1 s at most. |

A tap that sees the leave and not the queries still has the old limit: `test_two_truths_a_leave_is_heeded_late_*`.

## The checker

The trial let any step's `repeats` exceed the truth. The checker instead plays each packet again for the group's other receivers (`emulator/check/ways`), and allows just the frames of packets that have a second way.
It first took a frame for seen whenever the tap saw it, though its probe was off. Five `routes` seeds failed on that alone or in part.
