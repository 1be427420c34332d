# false-unseen: one unknown packet beside a hand-off's restart is called unseen

State: open.

A model tester saw it in most random runs on real processes, with no tunnel. It was 1 to 4% of a few seconds on thin paths, and once all. The packet is rightly unknown, but the warning of a tunnel is false.

**Cause.** In the record that was read, the packet left the edge in the second after the hand-off's last blind one. Its row of `egress` names the hand-off as `not_capturing`, but `WanSight` asks only whether that second's row of `wan` was blind.

**No fix tried.** It would have to read the causes in rows of `egress`, in three places, and know which of them name a hand-off. Leaving out all unknown packets could hide a real tunnel.

**Test.** `test_false_unseen_a_packet_that_a_restarting_hand_off_missed_is_no_tunnel`.
