# filtered-mirror: A port filter that kept only the first fragments of a mirror's wrapping gave false loss

State: fixed.

Reported by a model tester, with no script. A remote mirror wraps full-size frames in UDP, which is fragmented. A capture filter on the port keeps first fragments only, so each looked like a torn datagram.

**Cause.** A fragmented outer packet was always taken for a tunnel on the path.

**Fix.** Wrapping with both addresses at the tap's own site is no part of the path, so its packets count whole. For other UDP wrapping that does not lead from one site to another, a tap that has never seen a later fragment
lists an empty piece, and those datagrams alone are `frames_cut_short`.

**Cost.** An overlay over UDP between outside addresses that never delivers a later fragment gives the same captures, and is unknown and not lost.

**Tests.** `BlindSpots.AMirrorsFragmentsAreNotItsPackets`, `Reassembly.CallsAWrappedDatagramTornOnlyOnceItHasSeenALaterFragmentOfThatWrapping`, `Fragments.OneThatAFilterMayHaveTornIsUnknownAndRealLossBesideItIsFound`.
