# probes-15: Equal short snap lengths could hide all loss

State: fixed.

Found by a model tester. One long local frame at one tap made all 500 losses `settings_differ`.

**Cause.** A probe shortened its hash, and so changed its fingerprint, at its first cut frame, on a lane or not.

**Fix.** Only a lane's packet counts.

**Left.** With three sites, long packets on one lane still shorten a probe's hash for its other lanes, whose far probes may have seen none. Those rows are unknown, with that true reason, until they do. It takes a snap length under 126 bytes, of which the probe warns.

**Tried, and undone.** Judging such a lane by the packets that match ([ledger-5](ledger-5.md)) found that loss where both stages list every packet, but gave false loss.

**Test.** `FileSealing.AFrameOffTheLanesThatIsCutShortensNoHash`. What is left: `test_probes_15_long_packets_on_one_lane_hide_no_loss_on_another`.
