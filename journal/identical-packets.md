# Identical packets

**Problem.** Two percent of packets at the reference load have a twin with the same hashed bytes, and twins are not a
random sample: retransmissions follow losses. Dropping repeats hides loss. Pairing each arrival with the nearest sender
times the wrong copy. Calling them all unknown leaves 2% undecided.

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

## Where it stands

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
