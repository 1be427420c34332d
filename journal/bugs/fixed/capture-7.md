# capture-7: A busy tap never notices that heads are too short

State: fixed.

A model tester found it. Telemetry that differed only after 300 bytes counted as repeats, and its loss was hidden.

**Cause.** The table of heads had 256 places and needed three sightings, so another stream overwrote it. It also looked only at UDP.

**Fix.** It has more places than frames are looked at in a second, the second sighting is enough, and only TCP is left out.

**Test.** `EqualHeads.*`. The earlier test had no other traffic.
`HeadCheck.WholeFramesAreKeptOnlyWhileHeadsAreTooShort` had demanded that a mirror's copies with no checksum need no whole frames. Their heads equal those of the packets in this find, so that cannot hold.
`HeadCheck.AMirrorsCopies*` shows that, and makes the old demand of copies that have a checksum, and of TCP.

**Cost.** 512 KiB for each XDP port. A mirror that doubles packets with no checksum now gets whole frames, and so a shorter buffer. Above 50,000 long frames a second only a share is looked at, so noticing takes longer.
