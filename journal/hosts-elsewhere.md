# A subnet that has moved, and a router that is pinged

Packets to a subnet that has moved, or pings to a router before the tap, vanish as lost ones do. Only their answers tell them
apart. Release 0.4.0 looked for those among the samples, in five circles of hosts, and had two further guesses. Of 30,000 mixes,
156 had false loss beside a moved subnet or a pinged router, or an untrue `address_moved`.

## Why they failed

| Cause | Example |
|---|---|
| Every answer was passed over | 50 answers a second at 1 in 16, for the half second before an outage |
| The answers came translated, wrapped or through a public NAT | Nothing from the subnet was ever a stranger |
| The answers stopped before the window began | An outage on the way back |
| Something else was taken for an answer | A tunnel's other direction, or a stray, during an outage |
| The emulator routed an ESP packet by the address inside it | See below |

The rule was the wrong way round. It called the packets lost unless it found answers. Now a subnet that gets nothing while others get
theirs is lost only if no answer came **and one would have been recognised**.

## The evidence

| Option | Outcome |
|---|---|
| Ask the third site, whose probes see the packets arrive | Not built. Every verdict with a loss would wait for every probe of the network. They name the prefix in the status instead. |
| No new evidence: lost only once so many were asked that an answer must have been sampled | Not built. At 1 in 16 that takes some 200 packets in the window, so a quiet subnet that is down would be unknown for ever. |
| A Bloom filter of subnets for each direction | Not built. 64 bits fill up at a site with a few dozen subnets. |
| Which subnets were present | Not built. If 3% of 400 packets a second are slow, the old place is "present" in every slot for seconds after the move. |
| **A rounded count for each subnet** | Chosen |

A subnet's number is its last byte added to a hash of the rest, so one site's subnets never collide and are cheap to list. Echo replies
and ESP count by host, since a router often shares its subnet with hosts that are behind the tap.

Measured with `records_bench` on the reference load with `every_frame = true`: bytes over 30 s, with TLS, TCP, IP and Ethernet, and
instructions over 1 s under `callgrind --toggle-collect='*Sealer::consume*'`.

| | Bytes a record | Instructions a frame |
|---|---|---|
| 0.4.0 | 9.64 | 356 |
| Each count's log2; a list of the counters touched | 9.98 | 404 |
| Log4 for sources, as a rise; counters scanned once a slot | 9.95 | 390 |
| Gaps of up to 4 places in 4 bits | 9.90 | 391 |

The aim was a probe about as cheap as before, and by instructions it is missed by a tenth. I guessed that the counts took the bytes,
and they did not: most of a list of 17 places was the 13 bits for each gap. I also first measured without `every_frame`, which makes
only the kept packets and showed 9.91.

The matcher reads the counts only for a subnet with no sampled match before or after a missing packet. On six sites of the reference
kind the rule takes 0.7% of the instructions under `judge_segment`.

## The rule

A *silence* runs to one end of the window, and is the stretch in which most is sent and least arrives. An arrival weighs as eight
packets sent, so that stragglers do not end it. It never reaches past a sampled match.

| During the silence | Answers that bypass the far tap | A sign of answers in disguise, or no way back | Neither |
|---|---|---|---|
| Other subnets cross | `address_moved` | `inconclusive` | Lost |
| Nothing crosses | `inconclusive`, or `address_moved` if the subnet is the whole path | Lost, unless its own askers hear something | Lost |

What went wrong on the way:

- A silence could end in the thin traffic after an outage, and so look singled out. Each slot now has to be dark by itself, and
  counts only by the share of others' packets that crossed.
- A traceroute's packets made a silence, since they are counted at the near tap alone. Leaving them out of the counts is no cure: a
  TTL can cross the threshold between two taps.
- A tap that sees only arrivals makes every answer a stranger. Answers that bypassed it while the questions still passed say nothing.
- Counts cannot tell the first answers from a new home from the last ones from the old. Samples can, so both are read.

The old rule for single hosts stays, on samples, with one circle: the host must answer the very host that loses packets to it.

A moved subnet's answers also hid other hosts' loss in the other direction, since each stranger could be a rewritten packet. Of 120
mixes that were short with a moved subnet, skipping the strangers that the rewriting rule already doubted left 81. Telling a NAT's
address from a moved subnet by whether its askers' packets come out translated left 54.

## What is not the matcher's

The emulator let a router take a ping that IPsec had wrapped, and sent a wrapped packet to the new home of the address inside it.
Nothing on the way can read that address. A wrapped packet now goes where its tunnel goes, which alone cleared 28 of the 156.

A subnet that moves while its answers cannot come back gives, at both sites, the very captures of one that is down.
`second_truth_test.cpp` builds the pair, and the checker excuses a moved packet only while no answer is captured.

## Two untrue reasons in 30,000 fresh mixes

In mix 3213243, one stranger came 0.3 ms before a packet to its host went missing, and passed for an answer from elsewhere. Its timing fits
a slow ping that left during a blind spell, whose reply was lost. A lone stranger that comes first now gives `inconclusive`, not `address_moved`.

Mix 3214513 is not fixed. During an outage of 3.5 s within the far site, two pings went to a subnet that nothing in the window reached.
Other packets arrived soon after one to that subnet left, as they do at an outage's edge. So it may be a router's, and the pings are
`inconclusive` where they were lost. Asking for arrivals on both sides of the ping might mend that. I did not try it: on thin paths it
risks false loss for real routers, which is the worse error.

## A move just before an outage

In mix 971000194 a host moves to the hub 0.15 s before an outage of both directions. It gets seven packets there, and the outage takes
its answers. `wan` called the seven lost. A subnet that fell silent first was doubted only if something came back that might be its answers.
The rule that a silent way back proves nothing held only while other subnets went on getting their packets.

Now it also holds for a subnet that fell silent first, but only for the packets that left while the others crossed. What is sent in the
outage is lost wherever the host lives. The others have stopped once six of theirs are missing in a row, or a slot has passed with no arrival.

Asking the hub's traces would make every outage wait for the hub's probes, so I did not try it. I tried two numbers of overtaken packets
as the sign. The first column is that mix with the move 0.02 to 0.4 s before outages at three times, on five seeds, at 1 in 1 and 1 in 4.

| Overtaken packets | Runs with false loss, of 180 | Plain outages |
|---|---|---|
| No rule | 27 | |
| 1 | 3 | Mix 53 of `test_nat_loss.py` hid 52 of one path's 1,093 losses under an untrue reason. Mix 971000041 hid two more. |
| 4, as in the rule beside it | 18 | Both mixes are as they were |

I expected one to cost next to nothing, and was wrong. Four stays. The runs that were left are a move within 0.05 s of the outage, or a
sampled one.

### Asking the hub after all

No number of overtaken packets can end those, since a move 0.02 s before the outage has none. But only an outage's first packets are in doubt, so
only its first second need wait for the hub (`moved_to_hubs.cpp`). The hub is asked about a packet that left after the last to reach its subnet, and
before six of the other subnets' went missing. If it came to the hub and did not leave, the hub's edges say whether a host there got it. A hub with no
edge leaves it `inconclusive`, unless later packets still come there, as they do when the outage is inside the hub.

These 180 variants are new: moves 0.02 to 0.4 s before outages at 3.05, 3.5 and 3.9 s, on five seeds, at 1 in 1 and 1 in 4.

| Runs with false loss, of 180 | Before | After |
|---|---|---|
| The host moves to a hub with edges | 38 | 0 |
| To a hub with no edge | 37 | 0 |
| The outage is inside the hub | 0 | 0 |
| To a site that the path does not list in `via` | 21 | 21 |

The last row was still wrong, since a lane reads no third site but its hubs. The next section mends it.

Two wrong guesses: I first looked for an outage that lasts to the window's end, and the mix's own ends 0.2 s sooner. Then any pause counted as an
outage, so the end of a run's traffic put an earlier outage's packets in doubt (mix 47 of `test_nat_loss.py`). It took two more
fixes to end that kind: a dead flow's last second (mason-2), and a run whose very last packet a hub with no edge dropped (mix 1091504).

### A site that is no hub

That site's probe did name the host, and the `host_elsewhere` notice did reach the verdict. The verdict threw it away, because the path's other packets went missing too.
It counted those over the whole gap between two matches, so an outage that began after the packet had left also counted. Now only those that left before it count.

Such a packet is `inconclusive`, and not `address_moved`. A notice has only seconds, so it cannot say whether the third site was already forwarding that host's packets.
No verdict waits for more than it did.

With moves 0.02 and 0.05 s before outages at three times, and the mix itself, on 20 seeds at 1 in 1 and 1 in 4, runs with false loss fell from 68 of 280 to none.
The price is that a host which alone goes through an undeclared hub with one hand-off has its first packets of an outage unknown.

## The price

The rules grew from 200 lines to 870. A subnet that is really down is `inconclusive`, not lost, while the way back is silent, is
rewritten, or has an encrypted tunnel from outside.
