# rows-3: internet traffic at a site hid a WAN outage, and named a NAT

State: fixed.

A model tester found it. In a 14 s outage beside 10,000 web connections, two thirds of the loss was `packets_rewritten`.

**Cause.** Any outside frame that could be a packet was taken for a sign that it was. Browsing filled the 4,096 bits that stand for
unnamed ends, and a chance hit counted as a tie. [rows-4](rows-4.md) and [rows-11](rows-11.md) share this.

**Fix.** Outside traffic counts only at a packet's own end or if encrypted, and only if it is enough to carry what is missing.

- The probe counts answers from well-known ports apart, so servers' ends are nearly always named exactly. It names up to 1,024 ends of each kind,
  within the sixteenth of the budget that the bits alone had.
- Hits on bits count only if they exceed what the unheard packets imply. Made-up ends measure the chance of a hit.
- Frames count only beyond their level in the last calm spell, up to 14 s back (`calm_spell.h`).

**Not built.** The plan was for the probe to remember the ends of its lanes' flows. The matcher could not have known which ends it remembered, so a
silent end would still have proved nothing, unless the whole set were sent.

**Cost.** Up to about 16 KB a batch at a site with heavy browsing, where it was 0.7 KB, and a new header field.

**Left.** After 14 s of an outage no calm spell is in reach. A VPN, or a server's visitors, with a quarter as many packets as are missing then makes them `inconclusive`.

**Tests.** `BesideTheInternet.*`, `OutsideEnds.BrowsingCrowdsOutNoServerAndKeepsToItsShare`.
