# K26: Copies count in sent as unknown packets

State: fixed.

The project's own mixes found it ([copies](../../copies.md)).

**Fixed: mix 277.** A doubling edge overran, and two carriers' copies arrived at once, so two frames at each end passed for a run of two. A stage in between
that saw one packet now settles it. The test is `tests/system/mended_mixes/decided/a-doubled-edge-overruns-before-two-carriers.toml`.

**Fixed: a trailing tap upstream.** Its late copies made a packet seem to have left twice, so two carriers' copies were unknown in `ingress`: 1,674 of 1,675 in mix 8001986.
They are now set aside first. The test is `a-trailing-hand-off-before-two-carriers`, in the same folder.

**Fixed: copies behind a rewrite.** `ingress` has no earlier record of their bytes. Taking every such repeat for a copy would make false duplicates of twins, so the source's other samples now speak for them:
eight pairs at one distance are copies if no twins leave at a distance that would give it. Of eight mixes with this cause, two are mended, three have under half as many copies in `sent`, and three are much as they were,
since they have few copies, close twins or a free clock. The tests are `RewrittenCopies.*`, and `the-wan-copies-packets-behind-a-nat` in the same folder.

**Open.** Of 2,500 mixes before that fix, 27 left copies in `sent`, each marked unknown. The largest other groups are a doubling tap that overruns beside close runs (mix 279), and a source that says it drops frames while the WAN copies packets.
A run of two that loses a frame each, or a twin that the source missed, gives the same records there, and a row has no way to say that a packet may not exist.

**Open: a lone heartbeat over two carriers.** With no other packet on the lane, nothing shows the carriers' delays, so `ingress` has both copies of each beat in `sent`, nearly all unknown. If the far router passes on only the first,
the stream's very last copy could be lost. Where most of a stream's sightings may be copies, now all but the first may (`Carriers.TheLastCopiesOfALoneHeartbeatAreNotLost`). It is still lost if the carriers differ by just one beat,
since copies then pass for mirror images of the next beat. Doubting every sighting that one carrier alone brings would mend that, but hide real loss wherever two carriers are equally fast. No fix was tried for the count.

**Tests.** `tests/known/mixes/k26-*`, and `test_k26_a_heartbeat_over_two_carriers_with_no_other_traffic_counts_once`.

**End.** Such copies are [repeats](../../repeats.md). The tests are `k26-*` in `tests/system/mended_mixes/decided`, and `Carriers.ALoneHeartbeatOverBothCountsOnceInIngressAndLosesNoCopy`.
