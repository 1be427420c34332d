# Captures in the wrong order, swapped or adrift

**Problem.** Each of these gave exit status 0 and wrong rows: a ring's files joined by name (half the packets dropped), two captures under each other's
probe (no loss), and a capture behind a NAT whose clock was 4 s off (2,129 wrong rows in one mix).

## Order

| Option | Outcome |
|---|---|
| Sort all frames in a temporary file | Needs as much disk again, and would hide a clock that was set back |
| Read every file's stamps first, cut it into pieces, and merge them | Always right. It seemed free on 56 MB at 1 in 16, but at a low sampling rate it took 51 to 65 ns a frame. |
| The same for several files. For a lone one, only once its stamps run back, and then start again | Chosen. If rows have been printed by then, it refuses. |

A setback alone does not give the pieces, since files 1, 3, 2 have their first joint in a forward leap. So any long pause in which another piece starts is a joint too.
A clock that was set back covers some time twice, or leaves a long hole, and such a file stays whole for the alignment to follow.

## Swaps

Negative delays alone may be a clock that lies, which has its own answer. No offset makes a round trip negative, and none raises a TTL. The check needs landmarks,
which a run with declared clocks does not gather, so it runs at the first sign of trouble. We expected that sign to be the solver's contradiction. But when the solver
drops both clocks it times nothing and blames nobody, so the sign is also a segment that delivers packets and has never timed one.

The first version refused 3 of 574 mixes that had nothing swapped. In two a clock slewed between the packets of a round trip, so each packet is now paired with
the one before it and the one after. In the third, a slow carrier's copy reached a hand-off after the fast one had passed the edge. Falling TTLs now settle the matter.

## Adrift

Translation leaves a packet's data alone, so a second survey hashes only that, for every packet and not just the sampled ones. The mix then has no wrong row.
Encryption leaves nothing. Refusing every such capture would turn away the usual case of right clocks that nobody declared, so one that starts or ends with the others keeps its stamps.

## Twins as landmarks

Two identical packets on different carriers pass each hand-off once, so they met each other seconds apart, and a few at the end of a capture passed for a step. A digest that any
capture holds at two times is now no landmark in the others.
