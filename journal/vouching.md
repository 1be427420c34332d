# A tap vouches only while something could have shown it failing

**Problem.** A tap was trusted until it was caught, and again soon after. Seven tests gave false loss that way: the leak was there, but whatever would have shown it was absent, late or cut off.
We knew from random mixes and from model testers' scripts.

## A caught tap and an outage

In mix 553002660 two hand-offs begin to leak 0.7 s before an outage stops all arrivals, and go on leaking what leaves. [B16](bugs/fixed/B16.md) said that the mix held no sign. That was wrong: one lane had 70 strangers.
A stranger is a known miss only if its flow is seen again, and the outage prevented that for the last 29. The packets that passed *between* those 29 then cleared the tap, at 4.83 s.

| Change | 553002660 | The same with a 17 s outage | Cost |
|---|---|---|---|
| None | 18 wrong rows | 2,382 | |
| Any stranger breaks the run of packets that clears a tap, and a probation that counts what the tap owes | 0 | 0 | `leaky-mirror` seed 27 found 64% of owed loss, where it had found all. A thin lane kept the doubt for long after a busy one had cleared the tap. |
| **The same, but only a busy lane begins a probation, and it ends when that lane is busy again** | 0 | 0 | None on that seed |

The two parts were first run together, so we do not know each one's gain on the short outage. The long one needs the probation, since a verdict's window holds no stranger after 2 s.
The probation reaches verdicts as a notice. That spares the outage itself: a tap that missed 15% would have seen the rest.

### A probation as saved input

That probation was one scout's memory. It ended after 60 s, since no other lane could end it, and a dead lane would have hidden a mended tap's loss for good. So the missing piece was a way to say "cleared".

Now a second notice does. The probe repeats its probation in every second until that comes. A scout that finds one in the batches or the review takes it up, on whichever lane and collector, and the first lane to check enough packets clears it.
With that, quiet lanes and flows of one packet may begin a probation too, and the 60 s are gone.

| Trap | What we did |
|---|---|
| A capture with arrivals only, and one stray frame that leaves, seems to miss all the others, and nothing could ever clear it. An older test lost all 25 of its losses. | One match begins no probation |
| A standby that was named with its partner gets no packet that could clear it | Its probation does not count on a lane that goes by the partner |
| A lane behind a public NAT would clear a tap whose misses it cannot show | Its rewritten packets clear nothing |

200 fresh mixes from 993000000, of which 83 have a leak, found 99.987% of owed loss before and after, with the same three untrue reasons.
Ten seeds of `leaky-mirror` from 20 found 93.4% before and all after, though other fixes lay between those two programs.
On thin lanes the doubt now outlasts the leak: of 37 mended mixes with leaks, three more had a path with one or two packets undecided. That was before witnesses counted towards a clearance.

## Lanes with no way back

[B19](bugs/B19.md) and B20 were left because waiting for third sites would hide all loss while any site is down. That holds only if every lane waits. A lane with a way back checks the tap itself, and so does a site's second stage.

| Option | Outcome |
|---|---|
| Wait for 4 s of the far probe's own batches | Not built. It widens what every verdict may read, and says nothing of a third site that is cut off. |
| Scouts post "unchecked" whenever the third site is behind | Not built. It is behind by some milliseconds all the time. |
| **The loss waits for the tap's review, which names the sites that it closed without** | Kept. Reviews already had the patience, and the 7 s limit for live probes. |
| Any absent site makes the loss unknown | Built first. It passes B19, but one dead branch would hide the loss of every one-way feed. It is what batches below level 3 get. |
| **Only the site to which the tap sent most** | Kept. The header names it, in 4 bytes, at sites with one stage. |

### What an absent site might have shown

A tap that lacks a VLAN cannot say where that VLAN's packets go, so the header's busiest site is no help. But the lane shows the shape: a subnet loses everything, and the tap sees nothing of it either way.
That, or a whole protocol or family, is now unknown while any site is away. A single host or port is not, since in a large network some site is always away, and every dead host would be hidden.

A way back may also exist and show nothing. We tried three meanings of that.

| The way back brings | Seeds of the simulation in which a fault elsewhere hid real loss |
|---|---|
| Under 20 samples | 4 of 200 |
| Six or fewer | 2 of 460 |
| **None that passed no NAT** | 1 of those 2, in which a probe that should have seen them was down |

## What it hides

300 fresh mixes from 931000000 ran before and after all of these changes but the two at the end of this section. Both found 99.391% of 292,444 owed losses, and had the same three mixes with an untrue `inconclusive`. Five mixes had up to 2% fewer packets decided.
The counted work of both scenarios moved by under 1.5%, and etcd's writes by 2.

500 thin mixes with a leak, from 932000000, then had one false loss, which the release before has too. In 932001256 a router answers a ping as the captures begin, and only the hand-off sees that. An answer that the edge may have missed while blind was no sign at all. It now makes the ping `inconclusive`.
The other late change is for [senders that stall](bugs/fixed/capture-3.md).

## Answers that show nothing

Mix 912000311 has a mirror that is dark for 0.7 s, and the probe said so. The matcher set that aside as a timeout, since no answer from that time was a stranger. But the answers left through a public NAT, where a missed one arrives on no lane.
Only answers that would have been strangers count now. That alone took 38 wrong rows to none.

## Interfaces of a capture

A file's interface counted only after a hello, and only until another brought the same lane. So a fibre with no hellos, one that was dark from the start, a bundle's member and all of a stream went unwatched.

| Option | Outcome |
|---|---|
| Judge all as a live tap's | Not built. One idle interface of `dumpcap` would hide all loss. |
| **An interface with no frame yet counts until another brings arrivals** | Kept. A bundle's member that is dark from the start is then a link that is not mirrored, a known limit. |
| **Two interfaces that take a lane in turns within a second share it** | Kept |
| List a silence with no hellos as a mere pause, for the lane to judge | Not built. It would spare the case below, but a thin lane shows nothing in a pause. |
| Give a stream's interfaces the stream's patience | Written, and changed before it ran: an idle one would hold every batch back by 6 s. They are judged up to the stream's last frame. |

**Cost.** An interface with nothing but arrivals no longer vouches after its last frame. `unread-interface.pcapng` has 1 lost and 2 unknown, where it had 3 lost.

On one fibre of several, a hole counted only from 25 frames on ([B24](bugs/B24.md)). That number is gone, and the test of chance that stood beside it decides alone. Regular traffic at 1,000 frames a second now shows a hole of 10 ms.

## Mirrors between sites

A standby that sees only a mirror cannot tell whose it is ([B45](bugs/fixed/B45.md)). Opening it turned 20 losses into deliveries. Shutting it silently would give a tap that it does feed nothing but loss.
So without `mirror_from` it stays shut and the tap is blind, and the warning gives both lines. A tap with no partner cannot be a standby, and needs no key.
