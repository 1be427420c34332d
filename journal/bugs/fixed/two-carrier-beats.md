# two-carrier-beats: A heartbeat that is sent over two carriers counted twice in ingress, or was lost

State: fixed.

A model tester saw both, as leads.

| How it showed | Cause | Fix |
|---|---|---|
| Each beat's second copy was in `sent`, as unknown | Only bytes that left once were traced by their carriers' delays. A stream has no start, so no arrival of it was ever surely one too many. | Each sighting is traced to the one departure that its carrier's usual delay fits. Those of one departure are one packet, and so are their arrivals. |
| Every beat was lost, if the second carrier was 9 hops longer and half a beat slower | One long fall of the hop limit made a loop, and twice as many records as had left seemed to confirm it ([lanes-11](lanes-11.md)). | With no two falls in a row, a loop takes four records for each that left. |

**What failed.** Merging the sightings alone gave the right count, but left nearly every beat unknown, since each second arrival might then be a copy. Pairing first did little better: where most packets come twice,
the far tap seems to trail, and that habit mixed up the beats' arrivals. A beat whose copy arrives within 5 ms of another beat can still be unknown.

The first version took any sightings at two source hand-offs within the axis error for one departure. Under a free clock, twins that failed over became duplicates in one of 1,600 mixes. The source's edge must now have one packet for it.
It also took pairs of twins, and beside the WAN's own late copies two seconds then counted one of them. Now it takes only streams, and only if every sighting from a second before is traced.
And where the edge took most second copies for laps, a beat that came only by the longer carrier was lost (`.ABeatThatComesOnlyByTheLongerOneIsNoLapOfAnother`).

**Tests.** `Carriers.AHeartbeatOverBothCountsOnceInIngress`, `.CloseTwinsThatEachTakeOneAreTwoPacketsInIngress` and `Laps.NorAreTheirCopiesOverALongerCarrierHalfABeatLater`.
