# Identical packets

**Problem.** Two percent of packets at the reference load have a twin with the same hashed bytes, and twins are not a
random sample: retransmissions follow losses. Dropping repeats hides loss. Pairing each arrival with the nearest sender
times the wrong copy. Calling them all unknown leaves 2% undecided.

This page ends with 0.3.0. [One assignment problem](one-assignment.md) says what has changed since.

## One formula in place of cases

The first plan had cases: an isolated group, a group that straddles two seconds, an endless stream. They turned out to
be one question. Let an arrival belong to any sender within a range of delays, and let m(S) be the size of a largest
pairing that uses only the senders S. For a row R:

    delivered >= m(all) - m(all but R)        lost >= |R| - m(R)

All ranges have the same width, so a greedy pass finds each m in linear time, and a flood cannot stall it. An endless
stream needs only that arrivals whose sender may lie outside the window are left out of the first bound.
`pairing_test.cpp` compares both bounds with a search through every pairing, on 5,000 small cases; they are equal.

## Which range

| Range | What it resolves | How it goes wrong |
|---|---|---|
| The loss wait | Isolated groups, by count | A copy made by the network passes for the arrival of a lost twin |
| The delays of lone packets nearby | Nearly everything, timed, including 100 Hz heartbeats | The twin met another carrier or queue than the witnesses |

I first ran the loss wait and fell back on the narrow range, thinking that the wide one was the rigorous one. It is not:
it assumes that the network does not duplicate. With 5% duplication up to 200 ms later and 2% twins, that gave 642
wrong rows in two seeds. The order is now reversed, and once a lone packet is seen to arrive twice, no arrival that
closely follows another proves anything. That scenario now has no wrong row, and 99.3% of all packets decided.

The narrow range failed four times, each time through too few or stale witnesses:

- A queue growing by 200 ms a second moved a twin from the previous second out of range. Witnesses now come from half a
  second either side.
- The range had a small margin below and a large one above, since delays have a floor. A queue that drained after the
  last witness gave a false loss. The margins are now equal.
- Eight witnesses of one probe pair had all taken the slower carrier. Under 32, all pairs' witnesses are pooled.
- A sample of 96 missed the 2% of packets that were far slower, and a slow twin then read as loss. The range now
  includes the second's fastest and slowest packet.

## Copies or packets

Three frames within a millisecond may be an ACK run, or one packet copied before the tap. At first, if the far stage
also saw three, I called three delivered. Mixes of three random faults showed up to 162 double-counted rows in a run:
with IPsec or NAT upstream, nothing shows that the network made the copies. Repeats within 1 ms are now unknown unless
the tap doubles everything or an earlier stage saw one packet. This costs only identical packets.

Whether a tap doubles is a vote among its packets. The vote first took any pair within 20 ms plus the axis error, and a
blackout, in which half of all packets are retransmitted, made an honest tap look doubled. The limit is now 5 ms.

## A twin that the near stage did not record

The worst errors came from twins that looked alone: the other one was shed, passed during declared drops, or was kept
under the previous hash key. One gave a delay 70 ms too short with a bound of 51 µs, and then discredited two good
clocks. Shedding is now compared over the whole window. Near blindness or a change of settings, a packet whose delay is
unlike its neighbours' is unknown if a packet sent in the blind spell would have arrived just then.

## The first mixes

`scenarios/mix.py` writes random mixes of three faults. With its forerunner, 28 of 300 mixes had a wrong row before these
rules. At 90a24ef, 2 of 500 did. Both mixes have packets that take longer than the loss wait, so I blamed those, and
thought that nothing in the records could tell them apart. Half of that was wrong, and so was the conclusion:

- In one, an overdue heartbeat landed where a lost one was due. Lone packets were just as late, and that is evidence. An
  arrival that an earlier sender explains at their delay now proves nothing. That mix went from 98.2% decided to 95.6%.
- In the other, no packet involved was late. I first made later segments look 4 s further back before calling a repeat a
  copy. That mends a real case, which has a test, but the mix stayed wrong. Printing the sightings showed that a copy made
  by the network had taken the twin's sender, which left the twin looking spare. Such a spare is now unknown.

With the same 500 mixes at 1 in 16 and one seed, none has a wrong row. The rules were fitted to those two, so this is no
estimate for fresh mixes. These rules changed no figure of the built-in scenarios.

## Twins out of sight

Six of 10,000 simulated runs still timed a packet by its twin's arrival. The rule above compared a delay with the middle of
its own row, and gave up under eight packets. Thin rows had four. A separate rule covered late twins, and only if a lone
packet was seen to be as late. Both are one question: can a sender that I cannot see explain this arrival better?

A delay is now *usual* if two witnesses from the whole window agree on it, since a wrong pair is itself a witness and must
not vouch for itself. Only an odd delay, or a spare arrival, starts a search for a hidden sender.

| Scenario, 20 seeds at 1 in 1 and 1 in 16 | Wrong rows before | After | Decided before | After |
|---|---|---|---|---|
| `twins-past-a-blind-tap` | 10 and 4 | 0 | 95.3% | 96.0% |
| `late-twins` | 81 and 30 | 0 | 99.21% | 99.20% |

I had expected to pay with unknowns. The old rule doubted every packet between two blind taps, so the new one decides more.
It had also depended on *why* a slot had no batch, which differs with the order of events: three simulated runs got other
rows than a fault-free matcher. All such reasons now count alike.

Two witnesses were not enough against idle frames in a cycle of 16: past a blind tap, several pair with the next round at
one and the same delay. A second delay that rests on one flow alone is now dropped.

| Considered | Why not |
|---|---|
| Doubt every packet during declared drops | A tap that drops a frame a second would give no delays. Kept only where twins are seen closer together than the delays' range. |
| Doubt packets just beside a long spell whenever the path has twins | Built. It changed none of 12,000 random worlds, so I took it out. |
| Always read 4 s further back | It keeps 4 s more in memory, and holds live seconds until a backlog has drained. It is read for delays that are odd by 20 ms. |

**What is left cannot be decided.** Let a packet be lost, and its twin arrive within the range of usual delays of the
moment when it was due. The same records arise if the twin was lost and the packet was on time, and that is what every
retransmission looks like. Calling it unknown would give up the loss of every retransmitted packet. In `hostile_test.cpp`,
where 10% of packets have twins and 1% are late, 11 of 12,000 worlds have a wrong row. The one that I traced in full was of
this kind. The test's own 200 seeds have none.

## Heartbeats with no neighbours

Counting proves nothing about an endless stream, so `lone-heartbeats` had 9.6% decided. But if arrivals keep the senders'
rhythm, the delay is steady, and unknown only by whole beats. Trying every such delay and keeping what all agree on gives
54% in 20 s. The rest are the stream's ends, and a 100 Hz stream whose jitter often passes half a beat.

Three wrong tries, each caught by the emulator:

- Each delay was tested on the arrivals whose senders it could see. One outlier then counted against the true delay
  alone, and a false one won: 40 wrong rows. All are now tested on the same arrivals.
- A tolerance of half a beat let a packet that was 3.3 beats late pass for another. It is now 20 ms at most.
- A burst of loss that ends on a faster carrier looks like a shorter burst. Runs of missing beats are left unknown.

## Fresh mixes

With late twins, jitter, steps in delay and thin traffic added to `mix.py`:

| Mixes | Wrong at first | After the fixes that they led to |
|---|---|---|
| 0 to 599, on the released rules | 9 | 0 |
| 1000 to 3499 | 19 | 2, both in the placing of captures |
| 10000 to 12499, with a public NAT added | 32, of which 25 had that NAT | 4 |
| 30000 to 32499, not fitted to | 3: a late twin, a copy in a run, and captures with no match to place them by | |

The causes that were new:

- One wrong pair with a negative delay passed for a lying clock, and let an early arrival take a real packet's sender.
- End to end, all witnesses between two edges had taken one carrier and a run of three the other, 4 ms slower. The run was
  shifted by two packets. Witnesses from under 16 flows are now pooled.
- Twins sprayed over two probes looked like one mirrored packet. As witnesses they gave the clock solver false crossings,
  and delays outside their bound at sites with no clock.

False `duplicates` at sites with no clock had been seen up to f94946f. `twins-without-clocks` has 30% twins and ends with its
captures, and gives none in 3 million packets. The likely cause was a twin that seemed faster than its few neighbours, which
0466dae mended. I could not reproduce the original, not even with that change taken back. A mix later showed that
the mend had spared twins that land within 20 ms of each other, and it now covers those too.

## Cost

Witnesses and habits take some hundreds of lookups for each segment and second, and an average lane has 640 packets.
Plain losses, close copies and well-spaced twins are now decided from the second's fastest and slowest packet alone
(`shortcuts.cpp`). Half of the reference load's segments still gather witnesses. No hostile scenario costs over 3.5 times
the plain one for each packet, except lone heartbeats at 9 times, and their work is capped.

## Tracing every wrong mix

Of `--first 200000`'s 10,000 mixes, 18 had a wrong row at 6759121, and they had been put down to the limits. Printing the true
journeys beside the matcher's senders and arrivals showed that nine were about twins, and that all nine could be mended. So
"it is a limit" had been a guess. Four more sets of 10,000, and 1,500 at 1 in 1, were then traced and mended in turn.

| The mistake | How it showed | Rule now |
|---|---|---|
| Closeness on the axis was taken for closeness in time | With no clocks, twins sprayed over two probes were one packet and a duplicate | A mirror image has a steady lag, and twins have scattered ones. The lag is learned from other packets. |
| The witnesses were not a fair sample | Records are in order of flow, so each slot's sample hit the same flows, and 78 witnesses all took one of two carriers | The sample starts at another place in each slot |
| | Beside a blind far tap only late packets survive, so 1.6 s was the usual delay | They do not count |
| | A twin that passed a blind tap took the other carrier | All carriers' delays are tried, and an unused pair of probes is odd |
| The range was applied where the group itself refutes it | A heartbeat under sudden jitter was timed wherever it fitted by chance. One of two slow twins was timed as the other. | Arrivals between strays, or beside one, are not timed |
| The range was applied outside the witnesses' time | A queue that had drained pushed surplus arrivals into the next second's count | A stream's arrivals count only from where the witnesses begin |
| The loss wait was taken for a wall | A packet 5 ms past it passed for its successor | An odd arrival proves nothing once any earlier twin has had its wait |
| A copy was counted, but not told from its twin | The count was right in one row and wrong across a second's edge or a probe | It is a copy only if every candidate is in the same row |
| The rhythm chose a delay on bad evidence | An outlier was excused for the longest delay alone, at the window's edge, and a heartbeat was timed at 1,998 ms. A step of three beats passed for loss. | All delays skip the same arrivals, and any run of missing beats ends the attempt |
| Wrong pairs were evidence about clocks | Good clocks degraded, or delays outside their bound, near a blind tap | Such a tap's fastest fifth of witnesses, and its hop samples from the spell, are left out |

I first suspected the twin rules in three mixes with a false clock step. Those were `analyze` placing a capture by the wrong twin.
My first mend for a stray beside two twins also applied to runs of three, and cost thin paths up to 21 points of decided packets,
so it now applies only to a single arrival. Over the scenario table at two seeds the new rules take decided packets from 91.996% to
91.994%, and leave distinct ones as they were.

All mixes of one seed share their packets, so one coincidence turns up in several, and seed 1 flatters the rules for rewriting.
A fresh estimate needs fresh seeds too. At 1 in 16, with a new seed for each 1,000 mixes:

| `--first`, seeds | Commit | Wrong of 10,000 | With rewriting | Others |
|---|---|---|---|---|
| 900000, 100 to 109 | 6759121 | 66 | 44 | 22 |
| The same, before they were traced | a8e066b | 46 | 36 | 10, of which 3 were then mended |
| 2000000, 200 to 209, not fitted to | 947ff58 | 69 | 64 | 5 |

Of those last five, three have late packets, one has runs sprayed over a thin path, and one flags good clocks beside a blind tap.
All five could be mended. So could most of what each further set showed:

| The mistake | Rule now |
|---|---|
| End to end, a few flows' witnesses all took one carrier, and a heartbeat on the other was timed one beat off. This was 10 of 23 mixes in one set. | The stages in between are asked. Doubting every such stream would have needed no more input, but left it untimed. |
| Twins were paired in order, though the second had overtaken an overdue first, or had a copy | Such an arrival proves nothing |
| A slow beat landed in an outage, on the beat | It is a stray |
| A run of three, sprayed over two carriers, seemed to keep a rhythm | A short run needs one carrier |
| A missed or overdue twin arrived before its sibling left, and discredited good clocks | It is no witness if the tap was blind just then, or if it is alone and a later packet refutes it |
| A tap dropped the head of a close run, and the run moved its free clock | Such a run is no witness |

| `--first`, first seed | Commit | Mixes | Wrong | A capture that no packet places | Others | Of those, then mended |
|---|---|---|---|---|---|---|
| 4000000, 400 | 77f6aa7 | 20,000 | 33 | 18 | 15 | 3 |
| 5000000, 500 | d86c3bc | 30,000 | 40 | 27 | 13 | 5 |
| 6000000, 600 | 7585d3d | 30,000 | 40 | 26 | 14 | 1 |
| 7000000, 700, not fitted to | 6aa2010 | 30,000 | **39** | 21 | 18 | |

Of the first 10,000 from 6000000, 60 were wrong at 9ef5bba and 16 at 7585d3d. Nearly all of that gain is
[thin rewriting](loss-or-rewriting.md#rewriting-on-a-path-that-is-hardly-sampled). The rate of other kinds has stopped falling: each
set brings new coincidences. Of the last 18, two are a public NAT beside an outage, and most have twins together with very slow
packets, heavy jitter or copies. They were sorted by their first wrong row, and not traced to the end.

A capture with no clock source, all of whose traffic is rewritten, shares no packet with the others. Its rows are in its own clock's
seconds, and the records are those of a right clock. `analyze` now warns of it. The mixes still count it as wrong.

### What is left, and what it would cost

Nearly every remaining twin that I traced is one coincidence: a packet is lost or late, and a twin or copy lands just when it was
due. The others are paths too thin to show the usual delay. In mix 501867 twins leave at 4798 and 4850 ms and one arrives at 5032, where the usual delay is 180 ms.
The first was slow and the second was lost. A first that was lost and a second that was on time leave the same records, and
that is what every retransmission looks like.

I built the strict reading: with two senders and one arrival, ignore the neighbours. At 1 in 16 and 20 seeds:

| | `retransmissions`: decided | loss found | `heavy-loss`: decided | timed | Mends mix |
|---|---|---|---|---|---|
| As it is | 99.37% | 73.4% | 98.46% | 98.8% | |
| Strict where both are in one row | 99.34% | 69.9% | 98.07% | 94.7% | 501867 |
| Always strict | 99.18% | 62.1% | 97.30% | 94.6% | 501867, 307536 |

Only twins pay, so the 99.9% of distinct packets would hold. But it hides a sixth of the loss that is found now, which is the loss
that matters most, to mend two mixes in 30,000. It leaves the same coincidence in heartbeats and runs, and all seven wrong worlds
among `hostile_test.cpp`'s first 12,000 are heartbeats. I did not keep it.

### The two healthy lines under 99.9%

`bare-captures` (99.89%) and `twins-without-clocks` (99.80%) end their captures with the traffic. What is unknown there is lost
packets whose wait runs past the end, which no tap vouches for. With no loss they decide 99.999% and 99.998%, and with captures
that go on 100.000%. Calling those packets lost would break the first promise.
