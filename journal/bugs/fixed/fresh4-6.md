# fresh4-6: heartbeats over two carriers that are lost in an `ingress` outage can read as delivered late

State: fixed.

A model tester found it, in 5 of 20 seeds. Identical beats go over two carriers, the far router keeps the first copy, and all is dropped behind it for 3 s. About ten lost beats are delivered, up to 1.5 s late. They used to be unknown.

**Cause.** It is a regression of [two-carrier-beats](two-carrier-beats.md), but not by the doubts that `gather_carriers_copies` clears, as we first thought. That function makes one sender of a beat's two copies,
at the time of the first. When the outage ends between them, the second copy arrives, off the beat. With few neighbours the delay comes from the rhythm, and that one arrival ruled out the true delay.
It fitted another, a whole number of beats longer, if some beat of the outage had come by the slow carrier alone. That delay was then the only one, and so was taken as known.

**Fix.** A sender keeps the time of its later copy, and a few arrivals that fit such copies rule out no delay. A stream over three carriers gets no delay from its rhythm.
The first version looked only at the beat before the arrival, and still failed where the carriers differ by more than a beat.

**Cost.** More delays stay possible. Where the router passes on one copy, one or two more beats of a run of 35 to 105 are unknown.

**Test.** `Carriers.BeatsOverBothThatAreLostInAnOutageAreNotDeliveredLate`. It passed on 1,200 seeds.
