# Frames that a tap cannot read

**Problem.** The dissector had two answers, IP and not IP, and a tap vouched through everything that was not IP. Of 13 made-up
captures with awkward frames (`tests/system/captures`), six gave false loss, up to 60 of 60 packets, five of them with no warning.
Four were refused, and the rest miscounted or misdated. Teaching it each header would have fixed those files and not the next vendor's.

## Which frames blind a tap

| Option | Outcome |
|---|---|
| Every frame that is not IP | Spanning tree comes every 2 s and the loss wait is 2 s, so a trunk would never vouch. Not built. |
| Every EtherType that is not on a list of control protocols | One proprietary keepalive blinds the tap for good, and tunnels are not covered. Not built. |
| Read whatever IP header a search finds | Gives counts for any tag, but the header may be a quotation, as in ICMP or sFlow, and each probe could guess differently. Not built. |
| Search for an IP header, and use it only as evidence | Chosen. |

The dissector now stops at an *obstacle* and names it. A search then looks for a header that belongs to one of the tap's lanes. The
addresses make a chance hit all but impossible, so the same search serves for LLC, labels and UDP ports, where most frames are innocent. It cannot
see through encryption. So a unicast frame of an unknown type, with room for an encrypted packet, blinds the tap even with no header
in sight. The list of control protocols matters only for those.

Unknown tunnels hide among off-lane packets, which the sampler skips in a few instructions. Searching at most 40 in 10 ms bounds
the cost and sees thin traffic whole. sFlow quotes its first IP header 114 bytes into the datagram, so that search stops at 96.

In instructions a frame for all of `analyze` (callgrind, 400,000 frames, 1 in 65,536, before and after this work), plain frames went from 395 to 438 and off-lane UDP from
279 to 359. A pseudowire went from 719 to 1,036, and to 805 once the usual one skipped the trial. ERSPAN went from 741 to 997, for following its numbers.

## Slices

A sliced frame has two equal lengths, and had been taken for a packet damaged on the wire. No switch forwards a frame under 60 bytes,
so a lone one still is. Slicers repeat their length.

We first hashed all that a slice held. A broker that appends a stamp or a new check sequence then spoils the digest. Leaving out the last
24 bytes mended that, except for a slice of 96 bytes with a trailer of 20: it seems long enough, and 200 of 200 packets were unknown. `analyze` now
also looks at the first 128 frames of each block. A live probe cannot agree on a shorter hash with its peers, and says unknown.

## Pseudowires and ports

Labels do not say what they carry. An address of 6c:00:00:00:00:96 passed for an IPv6 header whenever its "length" fitted the frame, which
lost 34 of 60 packets. The reading that leads to a sound IP header now wins. Behind a UDP port nothing says that there are labels at all, so
only a sound header counts there: 4,000 of 4,000 random payloads to the tunnels' ports are measured, where 4 of 60 to port 6635 had vanished.

## Mirrors' sequence numbers

A gap in a GRE tunnel that crosses the WAN is real loss, and calling it a capture drop would hide it. A tunnel carries one direction of a
lane from one sender, and a mirror carries both, which tells them apart. ERSPAN is a mirror from its first frame, unless it is itself traffic between sites.
