# probes-15: Equal short snap lengths could hide all loss

State: fixed.

Found by a model tester. One long local frame at one tap made all 500 losses `settings_differ`.

**Cause.** A probe shortened its hash, and so changed its fingerprint, at its first cut frame, on a lane or not.

**Fix.** Only a lane's packet counts.

**Other lanes.** With three sites, long packets on one lane still shorten a probe's hash for its other lanes, whose far probes may have seen none. Their loss is now found if both stages list every packet, since one that
is hashed otherwise would be a stranger ([ledger-5](ledger-5.md)).

**Left.** On a sampled lane too busy for that, those rows are unknown, with that true reason. A lone long packet that one end samples and the other passes over looks like loss there.
It takes a snap length under 126 bytes, of which the probe warns.

**Tests.** `FileSealing.AFrameOffTheLanesThatIsCutShortensNoHash`, `test_long_packets_on_one_lane_hide_no_loss_on_another`, `CommonGround.OnASampledLaneLongPacketsMustBeSeenToMatch`.
Open: `test_probes_15_long_packets_on_one_lane_hide_no_loss_on_a_busy_sampled_one`.
