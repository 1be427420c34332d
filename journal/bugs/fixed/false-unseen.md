# false-unseen: one unknown packet beside a hand-off's restart is called unseen

State: fixed.

A model tester saw it in most random runs on real processes, with no tunnel. It was 1 to 4% of a few seconds on thin paths, and once all. The packet is rightly unknown, but the warning of a tunnel is false.

**Cause.** In the record that was read, the packet left the edge in the second after the hand-off's last blind one. Its row of `egress` names the hand-off as `not_capturing`, but `WanSight` asks only whether that second's row of `wan` was blind.

**Tried, and undone.** A row of `egress` had its unknown packets excused if all of its causes were `not_capturing`, at probes that have a row of `wan` on that path in that time.
It ran on real processes, with a hand-off that started just after a packet had left the edge. At 30 packets a second the false 3.3% went, and a real tunnel beside it kept its 50%.
But at one packet a second it stayed at 100%. That second has no row of `wan`, so nothing says that the named probe is a hand-off. Over three seconds a page then gave 33%, and the report none.
So it missed the worst case, and made two answers disagree. A whole fix needs the probes' positions from the network file, in the store's scan too.

**Not taken.** Leaving out all unknown packets could hide a real tunnel.

**Test.** `test_false_unseen_a_packet_that_a_restarting_hand_off_missed_is_no_tunnel`.

**End.** The matcher [counts unseen packets](../../counts-for-readers.md). The test is `Unseen.APacketThatARestartingHandOffMissedIsNoTunnel`, at 40 packets a second and at one.
