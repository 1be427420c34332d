# Copies or resends: proof, or a repeat

## The problem

Two frames with the same bytes pass the first tap, and one arrives. That is a packet which passed the tap twice, or a lost packet and its resend.
The matcher chose by how common such pairs were. Under heavy loss they are common, so it took resends for copies, hid their loss, and timed each from its dropped original.
The brief names that failure. A model tester saw it twice, in `end_to_end`.

It was far wider than those two cases. A sweep of 240 worlds lost 60% of TCP originals, and resent each after 3 or 30 ms. It varied the rate, the flows, the sampling, and which tap doubles.
**127 had a wrong row**, many with sound taps.

## What each change gained

Each row adds to those above it. All are one run of the same 240 worlds.

| Change | Worlds with a wrong row |
|---|---|
| Before | 127 |
| Pairs that the site's hand-offs saw as far apart are two packets. Others are merged only if hardly any packet passes once, or most arrivals follow the first frame. | 52 |
| A first tap's habit of late copies needs 16 packets for each that passes once. It needed 2. | 21 |
| "Hardly any packet passes once" counts the packets that a doubling tap's habit explains | 12 |
| The proof holds only for the number of frames that it was found for. The probe's word needs a full ballot. | 1 |
| A habit of four frames needs as many packets, if they are stamped apart | 0 |

On 240 fresh worlds, one then counted a packet twice: a doubtful sighting was delivered in the place of a sure one. Sure ones now come first.
The emulator's own resends, in 128 scenarios, went from 19 wrong to none.

**Cost.** In those worlds, repeats rose from 12,479 to 33,765, and packets called lost from 11,649 to 14,496. A flow that passes the first tap twice needs about 16 packets in the window to prove it.
The 76 runs of built-in cases with twins found the same loss as before.

## What failed

- **A stricter habit alone** counted 158 packets for 100. A habit that is likely and unproved must still make its frames repeats.
- **A full ballot for every probe** left up to half the copies of four kept mixes as repeats. Loss is one direction's, so a probe that sees the pairs both ways keeps the old count.
- **Letting a hand-off's gap clear the doubt at a tap that doubles** gave a false loss where a clock stepped between a packet and its copy. Both taps then show the same long gap.

## The other guesses that went

| Guess | Now | Ended |
|---|---|---|
| Neighbours' delays hold at any time | Only between the first neighbour's departure and the last's | 430000048, 553001088 |
| With no edge, a sighting at another hand-off is another packet | A repeat, in `end_to_end` | farrier-5, 214000720 |
| A doubling tap's two frames are one packet, even while it drops | Repeats, unless another stage vouches | 221002361 |
| The widest gap between two probes' sightings is a mirror's | The second widest, so that twins do not vouch for themselves | 214002758 |
| A torn arrival was torn on the way | Unknown, if a copy may have entered unseen | 663001690 |
| A stage that saw one packet long ago missed no twin | Not if it was off since, or a later stage saw more | 214003039, 664001257 |
| Under other settings, an odd delay is the packet's own | Unknown | B47 |
| Copies that come by one carrier show that the near taps overlap, if the other carrier works | The other's are repeats | assayer-2 |
| So does a steady lag between two arrivals, under loose clocks | Only with a round trip | assayer-18 |
| So do a hub's crossings | Never alone | 470001061 |
| Two arrivals at a tap that makes copies are two twins' | Not within its lag | 241000037 |
| One flow's runs at a quiet tap are the tap's copies, and may time a hop | They time nothing | 911001030 |
| Extra far frames are copies, however few packets the near tap has | Not counted, under 8 samples | 911001030 |

The first trial of the neighbours' rule counted only packets that arrived. That would hide the loss of twins at an outage's end, so lost neighbours count too.
The first trial of the rule for drops took every extra frame for a repeat. That left 430 of 2,771 copies in one kept mix, which its hand-offs could vouch for.

## On fresh mixes

300 mixes from 977000000 had identical packets, no tunnel or NAT, and mostly a tap with late copies. Three in ten had a hub, a standby or a group. Each figure is one run, and "after" also has the other rules of that day.

| | Before | After |
|---|---|---|
| Mixes with a wrong count | 2 | 0 |
| With an untrue reason, or good clocks degraded | 1 | 2 |
| Paths short of their goals, of 6,678 | 34 | 51 |
| Owed loss found | 99.89% | 99.85% |

The new short paths that were read had over 1% of their copies left as repeats.

## Not reproduced

A live run of the backbone load, at `--fraction 0.005 --seed 60622`, had 2 false duplicates. The same network and seed gave none through `analyze`, in 2.6 million packets.
Nor did 12 seeds of a cut with 48 sites and ten times the twins. One of those had a false delivery on a leg, which is mended ([B33](bugs/fixed/B33.md)).
