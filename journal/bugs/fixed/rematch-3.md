# rematch-3: Taps disagreed on whether to open a mirror between sites

State: fixed.

Found by a model tester. Hand-offs that see the WAN's GRE opened someone else's ERSPAN, and edges did not, so its packets were lost or real loss was hidden.

**Cause.** Only a packet in no tunnel at all showed that a tap is on the path.

**Fix.** The mirror is shut, at any depth, unless nearly all of the tap's lanes' packets come in it ([rematch-2](rematch-2.md)). With none in it, it is shut.

**Why not by the packet alone.** A feed from the site's switch to a probe listed elsewhere has the same bytes as a mirror that passes, and earlier releases document such feeds.

**Left.** A tap whose only traffic is someone else's mirror of its own lanes, as a standby's may be, takes that for its feed. The copies then hide the other carrier's loss (`test_rematch_3_a_standby_that_sees_only_anothers_mirror_does_not_take_it_for_its_feed`). Its own frames are those of a true feed,
so only the matcher could tell, and records would have to say that they came in a mirror. That was not built.
Shutting such a mirror at a standby of its destination alone would be worse: the source's standby cannot tell it from a documented feed, and its copies would then be lost.

**Failed attempt.** Shutting it at every tap that has a partner, unless it is addressed to the live interface. The known test then passed. But a documented feed from another site's address,
at a tap with a partner, had all 1,000 packets unknown where it had 16 lost and 4 unknown. Doing so on live interfaces alone was not tried: a standby that reads a stream would then lose the flow that the other end counts.

**Test.** `test_every_tap_takes_anothers_mirror_between_sites_for_a_flow`.

**End.** What was left is a limit. Taps that are fed by ERSPAN, with every packet sent over both carriers, give the same rows: `test_two_truths_a_standby_that_sees_only_anothers_mirror_takes_it_for_its_feed`. The outer addresses differ, but no report carries them.

**Since.** The network file now tells the two apart ([B45](B45.md)).
